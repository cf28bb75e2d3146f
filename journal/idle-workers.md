# Idle workers on the sockets

## The problem

A scheduler trace of one hop of `record-chain`, on a virtual machine with halted cores, in us:

| Sender's `sendmsg`, up to the wake-up | Waking the control thread | Its turn, up to the push | Waking the worker | The task and its post |
|---|---|---|---|---|
| 10 | 20 to 35 | 7 | 28 on another core, 7 on the same | 16 |

Two wake-ups are over half of a hop, and the turn between them is short. So the worker that will use
the message should be the one that the kernel wakes.

## Who is woken

1. **Everybody sleeps in the one epoll set.** The kernel wakes the latest sleeper, which is usually a
   worker. But a scheduler cannot then wake a chosen worker, and a level-triggered socket wakes a
   second sleeper as well. Not built.
2. **Each socket is in two sets,** with `EPOLLEXCLUSIVE`, the workers' first. That rests on an
   undocumented order, forbids `EPOLL_CTL_MOD`, and loses the event if the woken worker is then stopped.
   Not built.
3. **Each sleeper has a set that contains the engine's,** and only the leader's entry is armed.
   Chosen. Passing the lead is one `epoll_ctl`, wakes nobody, and reports whatever waits already. The
   sockets are untouched, and a node that never makes an `IdleWait` runs as before. It costs about
   3 us of system calls on the path, against the 28 that it saves.

The first interface had `sleep` return after any turn that pushed a job. That lost wake-ups for pushes
from other places inside a turn, such as a refund of the copy budget. It is now a plain semaphore, whose
`wake` costs nothing when the sleeper calls it itself.

## A worker that does not come back

Half a turn cannot be taken over: the engine's state is in between. So the rule is that a worker has the
engine only on a progress thread's terms, and that everything else can be taken from it.

- Signals are blocked in a turn, so a handler that stops the worker runs after it. The mask is opened
  only inside `epoll_pwait`.
- A worker in `SCHED_IDLE`, or nicer than the control thread, never leads. Any other gets its core back
  as the control thread would.
- A leader that is stopped outside a turn leaves events unattended. The control thread looks every
  0.1 s and takes the lead. At first it dropped that worker until its next sleep, but the look can
  coincide with a healthy leader's wake-up. So the worker now rejoins as soon as it runs.
- A page fault in a record's buffer is the watchdog's, as before. `wake` returns false for a worker
  inside a turn, or a job could wait for the fault beside idle workers.

With every test's pool cooperating, the interface tests passed under ThreadSanitizer. The tests of slow
records failed with one worker, since the fault held the only thread that could run their callbacks,
and passed with two. Checking each buffer with `mincore` first would avoid that, but it needs the
address-space lock in every turn. A task that touched the page would hold the worker just as long, so
this stays, and the manual says so.

## What it gains

Single runs on six cores of a busy host:

| Case | Plain | Cooperating |
|---|---|---|
| `pingpong` 4 KB, us | 74 | 47 |
| `record-chain`, 2 ranks of 3 cores, s | 0.87 | 0.63 |
| The same, 3 ranks of 2 | 0.80 | 0.65 |
| The same, 6 ranks of 1 | 0.85 | 0.82 |
| Narrow stencil of 100 us tasks, 3 ranks of 2, efficiency in two runs | 0.37, 0.36 | 0.46, 0.41 |
| The same, 6 ranks of 1 | 0.48, 0.47 | 0.46, 0.46 |

With one core a rank the second wake-up was on the same core already, so there is little to save. What
is left of such a step is two `sendmsg` calls of 20 us each, half of that the interrupt to the
receiver's core, and the 25 us that a halted core takes to wake. No design that sleeps avoids those.

Where workers are busy it gains nothing, and on `seismic-2x16` it costs 5%
([the figures](cost-of-a-record.md#beside-workers-of-default-priority)). The guess was that a worker
which has pushed jobs to itself first writes a long queue of records. But leaving every turn with over 16
posts to the control thread changed nothing, so the cause is open.
