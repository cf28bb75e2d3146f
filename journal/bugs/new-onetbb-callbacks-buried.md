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

**Callbacks that all wait for a later one** have to nest, and thousands overflowed the stack. With a firm
limit they hung instead. Now the limit always holds, and a callback that must start beyond it gets a new stack
from `makecontext`. Two other ways were not built. Giving every such callback a new stack at once lets a steady
stream of waiting callbacks grow without bound. `tbb::task::suspend` in the adapter would move the callbacks
below it to other threads, which they have not asked for.

A third model-made test found three faults in these rules:

| Fault | Fix |
|---|---|
| glibc counts thread-local data as stack. With over 2 MiB of it, a worker's stack was half used from the start, and one callback ran each second | A stack counts from the highest frame that the adapter has seen on it |
| After a suspend, a worker runs on a stack of oneTBB's making, where there was no limit | The same, with the size that oneTBB gives those |
| The second doubled with each interruption in the whole queue, so an error's callback ran after 31 s | It doubles for each stack. That callback now runs after 5 s |

A fourth found that a callback which had suspended passed for busy from then on, so that later ones waited 1, 2, 4 and up to
64 s in an idle arena. The task that finds a callback idle had run on the thread's new stack, where it saw no callback. It now marks
the callback that its own thread has left. Five blocks took 31 s, and now take under 0.1 s.

Each of the five tests of `adapter.onetbb.stacks` fails on the old adapter.
