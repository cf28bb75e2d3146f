# A callback's tasks never ran once every worker was in block_on

**Found** by a model-made test of the adapters' last fixes.

**Cause.** Threads no longer await the tasks that their callbacks leave, and thread 0 ran none.

**Fix.** After a second, thread 0 takes over a group in which no task has begun. That writes one word of libgomp's. While it is held there, a worker in `block_on` runs its own overdue wake-up. A later test had the worker wait on a future, so under GCC thread 0 again awaits the tasks of an overdue callback.

**Test.** `graphs/overdue_callbacks_task_never_runs`, `echoes/future_of_a_callbacks_task_hangs`, and `ALeftTaskRunsWhileTheOnlyWorkerWaitsInALaterCallback`.

**Wrong guesses.** That it concerned only thread 0's callbacks: a worker's leave tasks too. And that any group could be taken: one whose task is in `block_on` would hold the only thread that can wake it.

**Cost.** Two clock reads and a lock for each `block_on` in a team. Under Clang, or with priorities, the hang remains.
