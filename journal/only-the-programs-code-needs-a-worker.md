# Only the program's own code needs a worker

## The problem

Up to 0.5, each step of a large collective, of a multicast and of a checkpoint was a job in the ready
queue, and so was the end of `block_on`. Two model-made trials showed the cost.

A runtime whose workers ran every completion before their next task, on 8 ranks at 10 Gbit/s:

| Workers and tasks | Allreduce of 25 MiB, s | Of 128 MiB, s | Save of 25 MiB, s |
|---|---|---|---|
| One free worker | 0.18 | 0.91 | 0.12 |
| 1 worker, 1 s | 83 | | 14 |
| 4 workers, 1 s | 35 | | 4.3 |
| 32 workers, 4 s | 22 | 101 | 2.9 |

And nine of sixteen known hangs, all in the adapters for OpenMP and oneTBB, had this one root: every
thread of the runtime waited, for something that needed a thread of the runtime.

## Where a step runs

Options that were not chosen were weighed on paper.

| Option | Verdict |
|---|---|
| All steps on one new thread | A hop for each message. A slow page of one buffer would also delay every collective's error |
| All steps and sums on the control thread | A slice of 2 MiB holds up records, and a slow page stops the node |
| **Steps where their message lands, and only the sums aside** | Chosen. Barriers already ran so. It leaves one way to run a step, and the operation's mutex is gone |

[An earlier entry](collectives-and-schedulers.md) turned down steps on the control thread because a
poster might be pre-empted inside the operation's lock. A thread now leaves its step for the one that
is inside, and waits for nobody.

A sum runs in place if it reads at most 1 MiB (16 KiB with the program's function), and touches no
page of the program's that is not resident. Both limits are guesses at 100 us. Other sums go to
`lf-sum`. There is one such thread for each large reduction that is pending, up to four, so one that
waits for a page holds up no other. The poster starts it, since that locks the address space.

A small sum's result used to be copied out by the job of its callback. That kept a drain waiting for
a worker. A send to the rank itself would have reused the engine's care for slow pages, but costs two
more operations. One `mincore` decides instead.

`close` waits for `lf-sum`. A pool's destructor used to wait for the steps, and without either a sum
would write to a buffer that the program has freed.

## Who ends the sleep of `block_on`

The first design ran its job on the library's thread, always. But 0.5 says that a pool of one worker
runs callbacks in order, and that `block_on` returns once its callback has run. So a program may wait
for a drain, and then read what earlier callbacks wrote. The pool of one is the default, and that
design would have made this a silent data race.

| Option | Verdict |
|---|---|
| Always at once | The race above |
| In turn, and at once after a delay | The same race, but rarer |
| The sleeper runs the earlier callbacks | They would run on a thread that is no worker, or inside another callback |
| **At once, unless the queue promises order, owes a callback, and does not need the sleeper** | Chosen. A task that was submitted to a pool is no callback, and holds up nobody |

A program's own queue promises nothing, and so [counts as keeping order](bugs/block-on-passes-a-plain-queue.md)
unless it has several workers. Its workers are not known unless it overrides `has_worker`. A thread
that is not inside a callback counts as none, since a hang that 0.5 had too is better than a race.

A drain used to wait until a collective's callback had started. It now waits until that is queued.
The hold is ended by whichever comes first of the pusher and the callback, because a callback that
calls `exit(0)` must not find its own collective pending.

## What went wrong on the way

- A poster took the steps that had arrived while it was in `begin`, and so could end the operation.
  A failed allocation there ended the process (`CollectivesOutOfMemory.Alone`). It could also push to
  a queue whose lock it held, as it could for small sums in 0.5. It now leaves them to the control
  thread.
- A save released its copies by callbacks, which a `block_on` under a pool of one would have waited for.

## Measured

On three cores of a busy host, over loopback, so only large differences count. Four ranks, each with
one worker, five alternating runs:

| 25 MiB | Free worker, s | Tasks of 1 s |
|---|---|---|
| Allreduce | 0.08 to 0.09 | 0.08 to 0.10 |
| Save | 0.07 to 0.09 | 0.06 to 0.07 |

Two ranks with free workers, one operation after another by callbacks, three alternating runs:

| Operation, us | 0.5 | Now |
|---|---|---|
| Barrier | 88 to 160 | 75 to 134 |
| Allreduce of 8 bytes | 91 to 190 | 70 to 118 |
| The same with the program's function | 108 to 188 | 115 to 156 |
| Of 1 MiB | 1,750 to 2,600 | 1,500 to 2,110 |
| Of 25 MiB | 34,600 to 36,300 | 23,000 to 34,400 |
| Multicast of 1 MiB | 1,210 to 1,370 | 650 to 980 |
