# On oneTBB, callbacks nested until the stack overflowed

**Found.** By a model-made test of the adapters, as a regression from
[the fix for stranded callbacks](138-onetbb-callbacks-stranded.md). It needed only a backlog, or a
`parallel_for` in each callback.

**Cause.** oneTBB looks for critical tasks at the start of every wait and between any two tasks. So
the wait that gave a callback its context, or its `parallel_for`, began the next callback first.

**Fix.** A callback gets its context without a wait. The critical task leaves a callback alone until
that has been idle, which a task below its own ones shows. A reminder after 1 ms lets other threads
have the job. If no callback has started for a second, one interrupts anyway, and that time doubles
with each such level. Callbacks also give way to other tasks for 1 ms in 11, since a backlog would
otherwise starve the pieces of a `parallel_for` that another thread has stolen.

**Test.** `OneTbb.CallbacksDoNotPileUpOnAStackUnderALastingBacklog` and
`OtherTasksGoOnUnderALastingBacklog` fail on the old adapter.
`CallbacksRunWhileEveryThreadWaitsInsideACallback` and `ACallbackMayRunTasksUntilAnotherTellsItToStop`
guard the other side.

**Wrong guesses.** These were thought through and not built. Isolating each callback hangs one that
waits for other tasks. A limit on depth starves the outer callbacks. Running a callback inside
`task_arena::execute` lets its waits take the program's enqueued tasks, which may wait for it. The
critical task at first spawned its runner, which a loop of short `parallel_for`s then never reached.
A second model-made test overflowed the stack through tasks that callbacks spawn, and through callbacks
that each wait for a moment. So such tasks are left alone too, and half of the stack is a limit.
`TasksThatCallbacksSpawnDoNotPileUpOnAStack` and `CallbacksThatWaitLeaveHalfOfTheStack` show those.
That limit at first hung callbacks that wait for later ones, so it is off after a second without a start.

**Cost.** One more task for each callback, and a second relay thread for each queue. Not timed.

**A replaced test.** `WorkersAreLoweredOnlyWhenAsked` failed under load: a worker that was already in
the arena had taken a task before the observer existed. It now asserts the same of a new arena.

**Left.** Callbacks that all wait for a later one have to nest, and thousands overflow the stack. With
a firm limit they hung instead.
