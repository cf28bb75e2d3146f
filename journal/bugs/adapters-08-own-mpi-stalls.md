# The program's own MPI requests made no progress

**Found.** By a model-made test of the adapters: [find 8](../finds/adapters.md).

**Cause.** No thread entered MPI while transfers were pending.

**Fix.** One does every 10 ms, after 0.2 s. Below `MPI_THREAD_MULTIPLE` that is safe only while the program is
in one of StarPU's waits, so a wait of another kind still stalls there.

**Test.** `StarPuMpi.own_mpi`, `StarPuMpi.own_mpi_serialized`.

**Cost.** A thread wakes 10 to 100 times a second.
