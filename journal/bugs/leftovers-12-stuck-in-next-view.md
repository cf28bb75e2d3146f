# `LandfallJobStuck` missed ranks that wait in `next_view`

**Found** by a model-made test of what earlier releases had left open.

**Cause.** `landfall_pending_operations` had only the engine's operations.

**Fix.** That wait counts as one, so rules that users have copied need no change.

**Test.** `alert_stuck_misses_next_view.sh`.

**Cost.** None.
