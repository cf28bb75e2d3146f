# A long path to the keeper hung `next_view`, or retired a healthy rank

**Found** by a model-made test of the keeper ([find 11](../finds/keeper.md)).

**Cause.** The hotline's timeout and the keeper's patience were fixed.

**Fix.** Both grow by the time that the rank's calls take, which it measures and reports.

**Test.** `keeper/far_keeper_retires_nobody`, `keeper/far_rank_is_retired_too`.

**Cost.** None on a short path.
