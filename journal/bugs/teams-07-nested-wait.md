# `block_on` in a task's own parallel region hung after `finish`

**Found.** By a model-made test of [teams](../finds/teams.md).

**Cause.** The dispatcher had stopped, and a thread in a nested region cannot give the outer team a task.

**Fix.** Under GCC the dispatcher goes on until the tasks of callbacks from before `finish` have ended. Once it has stopped, such a
thread runs the job that wakes it, which [holds none of the program's code](endings-06-block-on-in-an-arena.md).

**Test.** `teams/nested_wait_after_finish_hangs`, `OpenMp.ATaskMayWaitInARegionOfItsOwnAfterTheFinish`.

**Cost.** Under GCC, thread 0 does not help with the tasks that are left at `finish`.
