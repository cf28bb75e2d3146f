# The shutdown used a freed communicator

**Found.** By a model-made test of the adapters: [find 16](../finds/adapters.md).

**Cause.** The library kept the program's handle.

**Fix.** The last barrier needs only the number of ranks.

**Test.** `StarPuMpi.freed_job`.

**Cost.** None.
