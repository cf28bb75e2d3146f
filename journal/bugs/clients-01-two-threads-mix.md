# Reductions and multicasts of two threads on one tag were mixed

**Found.** By a model-made test of the clients.

**Cause.** Each posts a receive for every other rank, and two such loops interleaved.

**Fix.** An operation has its tag to itself while it begins. One that finds it taken begins on a
worker.

**Test.** `TwoThreads.*`.

**Cost.** Two short locks and an allocation for each `reduce` and `multicast`, at the root.
