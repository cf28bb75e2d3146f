# The program's own MPI requests made no progress

**Found.** By a model-made test of the adapters: [find 8](../finds/adapters.md).

**Cause.** No thread entered MPI while transfers were pending.

**Fix.** One does every 10 ms, after 0.2 s. Below `MPI_THREAD_MULTIPLE` it does so while the program is in one of StarPU's
waits, or while the kernel says that it sleeps and StarPU-MPI's own thread would be inside MPI. A program that spins still stalls.

**Test.** `StarPuMpi.own_mpi`, `StarPuMpi.own_mpi_serialized`, `adapters/own_mpi_stalls_in_a_sleep`.

**Wrong guesses.** We took it to be harmless to enter whenever StarPU-MPI would
([the patch](../patches/enter-mpi-beside-a-busy-thread.patch)). Over TCP it was: `busy_in_mpi_serialized` of tests/starpu_mpi passed 10 of
10 runs. With `--mca pml ucx` it aborted in 6 of 6, as on Debian's StarPU-MPI. With the shipped rule it passed 12 of 12.
A program that alternates sleeps and MPI calls at that level, with a receive pending, can still meet our thread, as it meets StarPU's.

**Cost.** A thread wakes 10 to 100 times a second.
