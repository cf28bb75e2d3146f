# A peer-event handler's captures ended under its OpenMP tasks

**Found** by a model-made test of the adapters' last fixes.

**Cause.** Its calls did not go through `CallScope`.

**Fix.** They do.

**Test.** `graphs/event_handlers_task_loses_captures`.

**Cost.** None on the data path.
