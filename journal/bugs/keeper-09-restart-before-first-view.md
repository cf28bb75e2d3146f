# A keeper that was restarted before the first view never served

**Found** by a model-made test of the keeper ([find 9](../finds/keeper.md)).

**Cause.** No rank had a copy of the log before its first report.

**Fix.** `join` hands the job's entries to the node.

**Test.** `keeper/keeper_restart_before_first_view`.

**Cost.** 64 bytes for each rank, on each rank.
