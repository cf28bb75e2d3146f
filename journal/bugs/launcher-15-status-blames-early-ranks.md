# `status` blamed the ranks that waited at the next stage

**Found.** By a model-made test of the operator's tools.

**Cause.** Any joining rank passed for a replacement while some rank ran.

**Fix.** Each answer's greeting has its stage. If ranks join a stage in which none runs, the running
ones are missing from its start-up.

**Test.** tests/faults/launcher/status_blames_early_ranks.sh.

**Cost.** None.
