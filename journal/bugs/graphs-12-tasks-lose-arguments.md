# A callback's arguments ended under its OpenMP tasks

**Found** from a lead of a model-made test of the adapters' last fixes.

**Cause.** The closure was kept for its tasks, but its arguments were on the stack. A task with `default(shared)` read a
`const Completion&` after its end.

**Fix.** Inside a team, a call's arguments are kept with its closure. Those of handlers, and of callbacks with no captures, are not.

**Test.** `graphs/task_loses_callbacks_argument`.

**Cost.** One more allocation for each such call. Not timed.
