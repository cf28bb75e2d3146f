# A start of StarPU-MPI around `MPI_Comm_dup` hung

**Found.** By a model-made test of the runtimes: [find 7](../finds/runtimes.md).

**Cause.** The start was a collective on the program's communicator, and StarPU's own is none.

**Fix.** The addresses go through PMIx's table of names, limited to the job. That takes no call of MPI, and no rank but the
members. The library uses the PMIx that MPI has loaded. Where publishing fails or there is no PMIx, the collective stays,
and [so does the hang](../hangs-left-in-the-adapters.md).

**Test.** `StarPuMpi.start_around_dup` and `runtimes/start_around_dup`. By hand, a job also ran on two daemons of `mpirun`, and
under `srun --mpi=pmix`.

**Cost.** The build needs PMIx's headers. The exchange alone took 2.8 s in one run of 512 ranks on 32 daemons, which all shared
three cores, and 0.01 s for 8 ranks.

## On crowded cores

With 16 scripts at once on four busy cores, the script missed its 12 s in 3 of 20 runs, and
`graphs/barrier_after_an_ended_send_hangs` missed its 15 s in 1 of 20, after every rank had printed its last line.
We then ran the first program 16 at once on two cores, with a limit of 70 s. All 60 runs ended, in 8 to 23 s.
Debian's own build took 6 to 19 s in 30 runs beside them. So those runs were most likely starved, and not hung.
