# A throttle took the cancel that was meant for the program's task group

**Found.** By a model-made test of the adapters, as a regression from [the fix for tasks of tasks](112-openmp-tasks-of-tasks.md).

**Cause.** The throttle holds a task group, and `cancel taskgroup` binds to the innermost. So a task under a throttle
does not cancel a group around that throttle.

**Still open.** The changelog has the step, which is to declare the throttle before the group.
`Libgomp.CancelsTheGroupAroundAThrottle` is expected to fail.

**The attempt.** With cancellation on, the throttle opened no group inside one of the program's, whose end waits for the tasks
of tasks too. The adapter counted each thread's open groups. The search then stopped, on both runtimes. But a model-made test
showed that the throttle's destructor now returned before a task's task had its block, in programs that cancel nothing. An untied task
also left the counts wrong for good, and a group around `single` left such a task to the barrier. Wrong data is worse, so it was undone.
`LetsNoThrottleEndBeforeTheTransferOfATasksTask` and `adapter.*.group-around-single` guard against that.

| Other way | Why it was not built |
|---|---|
| No group whenever cancellation is on | The same faults, in every such program |
| Count admissions and events in place of a group | On libgomp, only a group's end or the barrier runs the tasks of tasks |
| Pass the cancel on as the throttle ends | libomp aborts if there is no group around it, and cannot be asked. It also comes too late for a throttle that waits for the search |
