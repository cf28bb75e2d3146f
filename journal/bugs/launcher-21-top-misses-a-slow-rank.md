# `top` missed a slow rank that had a free worker

**Found.** By a model-made test of the operator's tools.

**Cause.** Only the worker that ran the last probe was sampled, and that is the free one.

**Fix.** A further count has the samples in which any worker that has ever run a probe was awake.

**Test.** tests/faults/launcher/top_misses_slow_rank.sh.

**Cost.** While `top` watches, a rank reads up to one file of `/proc` for each worker, 100 times a
second.
