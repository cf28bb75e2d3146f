# Under `--cores`, StarPU bound every rank to the same cores

**Found.** By a model-made test of the launcher with StarPU programs.

**Cause.** StarPU 1.3 binds its workers from core 0 up, whatever the process's mask, unless
`STARPU_WORKERS_GETBIND` is set.

**Fix.** `--cores` sets that variable, unless the user has. With it, the workers of two ranks were
seen on their own two cores each.

**Test.** `RunCommand.TellsStarPuToKeepToARanksCores` failed without the fix.

**Cost.** None.
