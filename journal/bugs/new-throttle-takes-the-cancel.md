# A throttle took the cancel that was meant for the program's task group

**Found.** By a model-made test of the adapters, as a regression from [the fix for tasks of tasks](112-openmp-tasks-of-tasks.md).

**Cause.** The throttle holds a task group, and `cancel taskgroup` binds to the innermost. So a task under a throttle
does not cancel a group around that throttle.

**Fix.** None in the code: the changelog has the step, which is to declare the throttle before the group. Without its
own group, a region on libomp can end before a transfer has, and an earlier cancel could drop a transfer's reuse unseen.
Passing the cancel on was not built. Only the throttle's own task can do that, once the throttle has ended, and by
then nothing tells which group was cancelled.
