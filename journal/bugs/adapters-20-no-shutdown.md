# Without a shutdown, the first rank to exit ended the others

**Found.** By a model-made test of the adapters: [find 20](../finds/adapters.md).

**Cause.** Any loss counted as a fault until the shutdown.

**Fix.** `MPI_Finalize` ends the runtime too. A receive from a rank that has left ends the process.

**Test.** `StarPuMpi.no_shutdown`, `StarPuMpi.early_exit`.

**Cost.** None.
