# On oneTBB, the callback of a finished receive never ran

**Found.** By a model-made test of the adapters. It showed with one core a rank, when the only
thread left the arena, and when all threads waited for a task group inside a task. A later test
found that workers which always have tasks of their own ran no callback either.

**Cause.** One enqueued task collected the jobs, and spawned the rest of its batch. oneTBB takes
enqueued tasks only in a thread's outermost loop and when it has nothing else, and it lends an arena
without workers a thread only for enqueued tasks.

**Fix.** Jobs wait in the queue, and any of its tasks runs the next one. While a job waits, both an
enqueued task and a spawned one are on their way. From outside the arena, a critical task does the
spawning, and threads look for those between any two tasks.

**Test.** `OneTbb.CallbacksRunWhileEveryThreadWaitsInsideATask`,
`ACallbackRunsAfterTheOnlyThreadHasLeftTheArena` and `ACallbackRunsWhileEveryThreadHasTasksOfItsOwn`
all hung on the released adapter.

**Wrong guesses.** Enqueueing the rest of a batch mends only the first case. Running jobs in the
critical task would stop a callback that waits from running others. The test of the first case
passed on the old code until its batch was made long enough for the lent thread to come and go.

**Cost.** Callbacks now go ahead of the arena's other tasks, and each takes a lock twice. The
adapter uses `tbb::detail::d1::task` and `submit`, as oneTBB's own flow graph header does. The
first version [buried callbacks under each other](new-onetbb-callbacks-buried.md).
