# `no_keeper` came after up to 16 s

**Found** by a model-made test of the keeper ([find 18](../finds/keeper.md)).

**Cause.** Only whole calls were counted, and each for 3.5 s at most.

**Fix.** Time is counted during a call too, which is cut short 2 s after `peer_timeout`.

**Test.** `keeper/no_keeper_comes_late`.

**Cost.** None.
