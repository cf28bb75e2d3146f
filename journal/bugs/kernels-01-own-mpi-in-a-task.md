# The library entered MPI beside a task's call

**Found** by a model-made test of [kernels](../finds/kernels.md).

**Cause.** Below `MPI_THREAD_MULTIPLE`, it took one thread's wait in StarPU to mean that no thread calls MPI.

**Fix.** It enters only when StarPU-MPI's own thread would be inside, or when our budget holds a send and no task runs.

**Test.** `kernels/own_mpi_in_a_task`.

**Cost.** The program's requests no longer move while its only transfers wait for their handles. Nor do they on StarPU-MPI.
