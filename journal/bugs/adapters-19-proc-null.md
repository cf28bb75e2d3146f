# `MPI_PROC_NULL` ended the job

**Found.** By a model-made test of the adapters: [find 19](../finds/adapters.md).

**Cause.** It was looked up as a rank.

**Fix.** Such a transfer ends without moving anything.

**Test.** `StarPuMpi.no_peer`.

**Cost.** None.
