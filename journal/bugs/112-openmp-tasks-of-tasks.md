# An OpenMP consumer that a task created ran before its block had come

**Found.** By a model-made test of the adapters. On libgomp the process then crashed, when the block
fulfilled a freed event.

**Cause.** libgomp ignores the event of a task that it runs while waiting for dependences. The
adapter looked for that wait only on the throttle's thread, and outside the throttle's `taskwait`.
Both short cuts are wrong when another task is the parent.

**Fix.** Every detached task whose operation is still pending looks at its call stack. The innermost
wait decides, so a plain `taskwait` inside a dependence wait blocks nothing. The new tests showed
two more faults of the kind. The throttle's last `taskwait` leaves the tasks of tasks to the
barrier: libgomp's then slept through their events, and libomp's let the region end before them. The
throttle now holds a `taskgroup`.

**Test.** `AnUndeferredConsumerThatATaskCreatesWaitsForItsBlock` failed on the released adapter, and
`NoConsumerThatATaskCreatesRunsBeforeItsLateBlock` crashed.
`RegionEndsWhenAnOperationOfATasksTaskFailsLate` hung on libgomp and failed on libomp.

**Wrong guesses.** libomp was thought to be safe here, since the program that showed the bug passed
on it. `admit` cannot wait through the task group, since the program may have opened one of its own
inside it.

**Cost.** On libgomp, a walk up the stack for each task that runs before its operation has ended.
Not timed.
