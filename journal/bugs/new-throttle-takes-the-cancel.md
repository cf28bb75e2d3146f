# A throttle took the cancel that was meant for the program's task group

**Found.** By a model-made test of the adapters, as a regression from [the fix for tasks of tasks](112-openmp-tasks-of-tasks.md).

**Cause.** The throttle holds a task group, and `cancel taskgroup` binds to the innermost. So a task under a throttle
does not cancel a group around that throttle.

**Fix.** A group around the throttle waits for the tasks of tasks just as well. So with cancellation on, the throttle
opens none inside one. Neither runtime says whether there is one, so the adapter
[stands in front of](../openmp-entry-points.md) the calls that open and close groups, and counts them for each thread and
level. On libomp, a team
of one runs in a nested team, which needs its own group. Its throttle passes a child's cancel on as it ends.

**Test.** `ReachesTheGroupAroundAThrottle` and the three `adapter.*.stop` fail on the old adapter.

| Other way | Why it was not built |
|---|---|
| No group whenever cancellation is on | Every such program would again leave the tasks of tasks to the barrier |
| Count admissions and events in place of a group | On libgomp, only a group's end or the barrier runs the tasks of tasks |
| One count for the process | An unrelated `taskloop` on another thread would decide whether the throttle waits |

**Left.** A throttle in a task does not see a group that another thread has opened, so
`Libgomp.CancelsAGroupThatAnotherThreadOpenedAroundAThrottle` is expected to fail. A group that encloses the `single`
construct ends after its barrier, and so too late for the tasks of tasks. That hangs libgomp and aborts libomp, as in the release
(`Libgomp.AwaitsTheTransferOfATasksTaskInAGroupAroundSingle`). Keeping the throttle's group there would take the cancel again.

**Cost.** One more call at each end of a task group. Not timed.
