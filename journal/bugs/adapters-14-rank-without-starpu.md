# The shutdown did not meet ranks without StarPU

**Found.** By a model-made test of the adapters: [find 14](../finds/adapters.md).

**Cause.** StarPU's own barrier of the world had been turned into nothing.

**Fix.** It goes to MPI.

**Test.** `StarPuMpi.outsider`.

**Cost.** One barrier.
