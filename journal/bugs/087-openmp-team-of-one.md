# OpenMP teams of one hung or aborted, and so did a cancelled task group on libomp

**Found.** By a model-made test of the adapters. There were five cases, and a later test found the
first of them in larger teams too.

**Cause.** (1) libomp: an event that is fulfilled from outside the team puts a task on top of a
thread's queue. A thread that waits for its own subtasks may not take it, and cannot reach them
below it. (2) libomp discards a cancelled detached task's body, and still waits for its event. (3)
libomp: the nested team that stands in for a team of one has no enclosing task reduction. (4)
libgomp: a dependence wait runs a receive's task first, which must then hold the only thread while
the send's task is queued. (5) libgomp: the same with more tasks than `admit` was told of.

**Fix.** (1) In a team of one, the nested team's second thread turns each event into an untied task
in its own queue. The first thread takes that only when it has nothing else to run. (2) The event
can be had only from the body, so the process ends with the cause when a cancelled task's admission
is destroyed unused. The first version refused to start while cancellation was on, which broke
programs that cancel nothing.

**Test.** `OpenMp.ATeamOfOneFinishesSubtasksThatWereQueuedWhenABlockCame` and
`adapter.libomp.cancellation` hung on the released adapter.

**Wrong guesses.** These were thought through and not built. Letting the second thread fulfil events
itself would expose a team of one to [the race in libomp 14](098-libomp-dependence-race.md). An
untied detached task would not help larger teams, since its successors bury the subtasks in the same
way. Switching off libomp's scheduling constraint would let a task run on top of one that holds a
lock. For (4), running every task at once in a team of one deadlocks programs that post a receive
inside its task.

**Cost.** In a team of one on libomp, each event passes through one more thread. On a loaded machine,
50,000 exchanges took 5.0 to 7.8 s, against 2.4 to 3.7 s before (three runs each).

**Larger teams on libomp.** Events go to thread 1 whenever its queue exists and is not full. The
others hung because a thief looks only at the first task of a queue, unless the team has had an
untied task. The throttle now creates one.
`OpenMp.ATeamOfTwoFinishesSubtasksThatWereQueuedBetweenTwoBlocks` hangs without it. With 1,000
subtasks in each task, which fill the queue, a team of two still hung in two runs of two.

**Left.** That case, (3), (4) and (5). Cancellation on libomp is refused, and not made to work. Two of
these show without Landfall. After `cancel taskgroup`, libomp 14 never ends a group in which a
detached task is then created. And libgomp 12.2 passes a `taskwait depend` although the event of the
task that it waits for is never fulfilled.

For (4), libgomp has no call with which a task can run its siblings, and the adapter gets no call in
the parent between the creation of the two tasks. A spare thread only moves the limit: a team of
four hangs when four tasks wait so. The adapter cannot refuse it either. What it sees, all threads
waiting for their operations, is also what a correct program shows beside a slow peer. For (3), a
team of one records no reduction that the adapter could find.
