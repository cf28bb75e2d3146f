# A StarPU-MPI program without `mpirun` was refused

**Found.** By a model-made test of the adapters: [find 17](../finds/adapters.md).

**Cause.** Rank and size were read from the environment, only to be overwritten.

**Fix.** They are not read, and neither are spares.

**Test.** `StarPuMpi.without_mpirun`.

**Cost.** None.
