# Closed ranks kept a new keeper unsure, with no error

**Found** by a model-made test of the keeper ([find 10](../finds/keeper.md)).

**Cause.** It waited for their reports, and the wait did not count as trouble.

**Fix.** Ranks that others have seen close need not pledge. A wait for a member ends in `no_keeper`.

**Test.** `keeper/closed_ranks_hang_next_view`, `keeper/late_keeper_hangs_first_view`.

**Cost.** None.
