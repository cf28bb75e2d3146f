# StarPU's idle workers give way

## The problem

StarPU's fine stencil took three times as long as on Open MPI, and no longer with a reserved core. The control thread
[waited for a core as long as it ran](starpu-mpi.md#callbacks-that-wait-for-no-thread), beside workers that had nothing to do. They spin,
so the kernel sees a busy core, and a thread that wakes there soon after its last turn waits for the next tick.

A new benchmark of messages, gets and reductions through each interface found the same cause in the StarPU adapter. It was the worst
gap of that table by far.

## The options

StarPU calls its idle hooks each time that a CPU worker has found no task. These are seconds on 8 ranks of 4 cores at 10 Gbit/s, in three
alternating runs on a quiet host.

| What an idle worker does | Stencil, 2,000 iterations | Cholesky of 14,400, tiles of 120 |
|---|---|---|
| Spins | 2.96, 2.74, 3.07 | 1.39, 1.45, 1.64 |
| Spins, with one core reserved | 1.25, 1.32, 1.35 | |
| **Yields** | 1.14, 1.16, 1.80 | 1.33, 1.46, 1.51 |
| Yields once for each worker of the rank | 1.23, 1.30, 1.14 | 1.29, 1.43, 1.40 |
| One sleeps until a task is pushed, and the others yield | 1.23, 1.43, 1.58 | 1.25, 1.41, 1.49 |
| Each sleeps until a task is pushed to it | 1.35, 1.31, 1.50 | |
| One sleeps on the sockets, and the others yield | 1.54, 1.32, 1.53 | |
| Each sleeps on the sockets | 1.44, 1.49, 1.60 | 1.29, 1.55, 1.43 |
| Open MPI, polling on its own core | 0.86, 0.85, 0.99 | 1.39, 1.38, 1.57 |

I had expected sleeping on the sockets to win, since one thread then reads the message, runs the task and writes the next. It lost. All
the sleeping designs also had to replace three functions of StarPU's scheduler to hear of a push.

The repeated yield was for large ranks, since StarPU takes one shared lock 16 times for each round of hooks. It was not needed: on 2 ranks of
16 cores the medians were 1.11 s spinning, 1.12 with one yield and 1.10 with 16.

## A plain yield has a cliff

It was the first to be committed. But a yield gives a whole slice to any busy thread on that core, such as a main thread that polls, and
StarPU's default scheduler steals no task from a worker that is not busy. These are single runs on four cores of a busy host:

| Beside one spinning thread | Spins | Yields | Reads its CPU clock | Yields, but not for 0.1 s after a long yield |
|---|---|---|---|---|
| One empty task and the wait for it, us | 132 | 1,164 | 85 | |
| Stencil, 1,000 iterations on 2 ranks, s | 2.51 | 7.67 | 1.43 | 1.32, 1.76 |

Reading the CPU clock has the kernel look at the core again, and costs the reader none of its share. By itself it is the simpler rule, but with
no busy thread the stencil then took 1.85 s against the yield's 1.46 (medians of five). So a worker reads the clock only in those 0.1 s.

## One long yield proves nothing

That rule was first timed only on a busy host. On a quiet one it had lost much of the plain yield's gain. The likely cause is that a mover also keeps a core for
over 0.5 ms, and is the very thread to give way to. So a worker now adds up its long yields, takes off the time between them, and stops
yielding only when that sum passes a limit. These are medians of three on a quiet host. The first column's first five rows are from another
such host, where the `ThreadPool` was about as fast.

| | Stops after one | Limit of 10 ms | **Limit of 30 ms** | Never stops |
|---|---|---|---|---|
| Message of 8 bytes, 64 at once, us | 28.7 | 18.5 | 19.9 | 18.8 |
| Message of 4 MiB, ms | 4.3 | 3.7 | 3.6 | 3.6 |
| Get of 8 bytes, 64 at once, us | 62.4 | 59.1 | 54.0 | 36.8 |
| Get of 4 MiB, ms | 9.3 | 8.1 | 8.5 | 5.3 |
| Allreduce of 4 MiB, ms | 10.8 | 8.1 | 6.4 | 5.3 |
| Stencil, 4,000 iterations on 8 ranks, s | 2.65 | 2.44 | 2.53 | 2.49 |
| One empty task beside a spinning thread, us, in two runs on three busy cores | 68, 74 | 64, 66 | 72, 73 | 1,335, 1,336 |

Gets still take 1.5 times as long as with a plain yield. That is the price of avoiding a cliff of 18 times.

## What the adapter gained

Medians of three, in us for an operation, on 2 ranks of 4 cores:

| | Spins | Yields | And handles are released on the network thread | `ThreadPool` |
|---|---|---|---|---|
| Message of 8 bytes | 437 | 160 | 150 | 122 |
| The same, 64 at once | 66.5 | 18.4 | 23.1 | 5.1 |
| Message of 4 MiB | 5,674 | 3,695 | 3,533 | 3,647 |
| Get of 8 bytes | 897 | 412 | | 412 |
| Get of 4 MiB | 14,696 | 5,369 | | 4,962 |
| Allreduce of 8 bytes | 459 | 184 | | 194 |
| Allreduce of 4 MiB | 14,632 | 4,491 | | 5,637 |

Releasing on the network thread gained too little to run a program's acquire callbacks there.

## What is left of the stencil

It takes 1.17 of Open MPI's time: 4.64, 4.78 and 4.62 s against 3.71, 4.17 and 3.96. With the plain yield it took 1.25 on another day, or 59 us more for each sweep. Both write two packets for a message: Open MPI an envelope and the data, and Landfall the
data and a confirmation. This is a profile of 32,000 messages on 2 ranks of 2 cores of a busy host, so each figure is high.

| For each message | us |
|---|---|
| From the control thread's wake-up until it runs, once a message. The median, and 88 at p90 | 34 |
| `sendmsg`, on it and on workers | 35 |
| Reading, and `epoll` | 20 |
| Its time in user space, with StarPU's release of the handle | 22 |

A thread that polls saves the first row, and two of those wake-ups on a sweep's critical path make up the whole gap.

A wrong guess was that the next writer of a handle waits for its send's confirmation. Copying a small block and releasing its handle at
once took 4.98, 4.76 and 4.48 s for 8,000 iterations, against 4.68, 4.68 and 4.48. With every confirmation left to ride as well, it took 5.72, 4.32 and 4.57.

## What to try next

- Count only yields of over 2 ms as long. A busy thread keeps the core until a tick, and a mover seldom does. That may give gets the plain yield's speed.
- Idle workers spin anyway, so one could poll the sockets from the hook. That would end the wake-up, and Landfall's promise that nobody polls.
- oneTBB adds about 70 us to a lone message or reduction, probably for its relay thread's wake-up.
- OpenMP's large allreduce takes 1.35 of the pool's time. Its idle threads spin too, and it has no hook. It was not profiled.
- A small get costs seven times as much as a message through every interface. Four of those are its messages, since both ranks ask and answer.
