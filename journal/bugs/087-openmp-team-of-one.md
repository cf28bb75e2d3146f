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

**(3), (4) and (5)** were fixed later, once the adapter [stood in front of the runtime](../openmp-entry-points.md). For (3),
the nested team's tasks use the reduction's variable itself. For (4) and (5), the throttle's task runs its ready
children before anything can hold the thread. libgomp has no call for that. But the end of a task group whose only
task is blocked runs them, the newest first, and honours their events. So the throttle keeps an empty task at the old
end of the queue, and makes a group whose task depends on it.

`adapter.libomp.reduction` crashed on the old adapter, and `adapter.libgomp.dependence`, `update` and `unadmitted` hung.
132 runs of random programs on two ranks, with every kind of consumer and with tasks beyond those admitted, gave
the right answers on libgomp or libomp.

A model-made test of that fix found a new hang: a receive's task with a priority ran inside the adapter's own wait
for a spare task. The spare now has the highest priority, and `adapter.libgomp.priority` shows it.

| Other way for (4) | Why it was not built |
|---|---|
| A plain `taskwait` first | It also waits for receives that the program has posted for later |
| Wait in a group whose task has the program's dependences | An event that releases a task outside that group does not wake it |
| Run each task as it is created | It changes the order of all programs, and tasks that events release are still queued |

**Left on libgomp.** A wait runs only its own task's children. A send that is the task of a task stays queued, and
so does any send while all threads are held. This hangs without Landfall, in a team of one:

```cpp
#pragma omp task
#pragma omp task shared(handle)
omp_fulfill_event(handle);
#pragma omp task detach(event) shared(handle)
handle = event;
#pragma omp taskwait
```

The end of the throttle's group would run such a task, but not one from before the throttle, and `admit` cannot end a
group in which the program may have opened its own. The adapter cannot refuse the use either: what it sees is also
what a correct program shows beside a slow peer. So it names the cause on standard error after 10 s, and goes on
waiting. `LibgompTeamOfOne.StartsASendThatATaskCreated` fails if that line is missing, and `adapter.libgomp.slow-peer`
shows that a late block still arrives.

The remedy for (4) runs only the children that are ready as the wait begins. Where transfers depend on each other, 44 of 100 random
programs with `taskwait depend` still hung in a team of one, with that line. No fix was tried.
`LibgompTeamOfOne.StartsASendThatBecomesReadyDuringAWait` is expected to fail.

A later model-made test found one more hang in a team of one. The program's own `taskgroup` waits for a task that depends on
a block's consumer outside it, and the event wakes only the consumer's group. A `taskwait` before each group's end was not
built, since it also waits for receives that are meant for later. `LibgompTeamOfOne.EndsAGroupThatWaitsForAnEarlierConsumer`
is expected to fail.

Another found that receives with a false `if` clause can hang a team of four, on the release too. One creator is held in a send that
it picked up while it waited for dependences, and the other threads sleep. The cause is not confirmed: libgomp may wake nobody
for a task that it expects the held thread to run. No fix was tried. `Libgomp.RunsUndeferredReceivesInATeamOfFour` is expected to fail.

**Left on libomp.** Cancellation is refused, and not made to work: after `cancel taskgroup`, libomp 14 never ends a
group in which a detached task is then created, also without Landfall. So `libomp_cancel_after_death_hang` ends with
that cause and does not pass. Fulfilling the event for the discarded task was not built. The region would end while
the operation still writes to the block and the transfer. A task with `shared(admitted)` has no copy whose destruction
could tell of the cancel, and was seen to hang.

Full queues still hang, also without Landfall. On two threads, 2,000 rounds of this, with a `taskwait` after every 16,
did not end in three runs of three. With 100 subtasks they ended in all three.

```cpp
#pragma omp task detach(event)
std::thread([event] { omp_fulfill_event(event); }).detach();
#pragma omp task
{
  for (int part = 0; part < 1000; ++part) {
#pragma omp task
    std::this_thread::yield();
  }
#pragma omp taskwait
}
```

| Attempt | Outcome |
|---|---|
| Let queues grow, as `KMP_ENABLE_TASK_THROTTLING=0` does | The known issue's program ended in five runs of five, but the one above in none of three |
| Lift the scheduling constraint, as `KMP_TASK_STEALING_CONSTRAINT=0` does | Both ended. But a task can then run on top of one that uses per-thread data, which trades a hang for a wrong answer |
| Fulfil events inside the team, from a task that one outside event releases | Not built. Threads that all wait inside tasks may not run that task, so the hang only moves |
| Report the hang | Not built. The adapter cannot tell threads that spin in a wait from threads that run long subtasks in it |
