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
