# A core for the progress threads

## The problem

Beside default-priority workers on every core, a 4 KB record under tiles waited 3 ms at p99, and the
tiles got 6 to 7 Gbit/s of 10. A core that the program left free did not help: 15 workers on 16
cores gave 1.8 to 3.4 ms and 5.3 to 5.5 Gbit/s.

A thread that has just used its share of a core is not picked when it wakes again, and nothing looks
at that core until the next 4 ms tick. The old placement moved each mover away from the other
progress threads. With one core free, that put all but one of them beside a worker.

Figures below are record p99 in microseconds, then Gbit/s, from `landfall bench tiles`. "Long slice"
is `--short-slice no`. Unless a table says otherwise they come from two ranks of 4 cores on a shared
host, so compare within a table.

## Three designs

Three runs each, every core busy:

| Design | 500 us tasks | The same, long slice | 5 ms tasks | 25 Gbit link |
|---|---|---|---|---|
| The kernel places the threads | 2,490 to 2,830 at 7.3 | | | 2,760 to 3,100 at 11.6 (two runs) |
| [Bytes move in short tasks](patches/bytes-as-tasks.patch) | 154 to 740 at 8.3 | 2,170 to 2,750 at 8.2 | 3,100 to 3,640 at **1.6** | 109 to 143 at 10.2 to 11.1 |
| **A worker sleeps, and all threads take its core** | 152 to 185 at 9.5 | 199 to 231 at 9.5 | 290 to 332 at 9.5 | 148 to 157 at 12.1 to 15.5 |

Short tasks waste no CPU, which is their attraction. But the link idles whenever a task waits for a
worker, so goodput follows the program's task length. They also do nothing for the control thread,
which without the short slice still waits for a tick. Borrowing is independent of both.

A free core is the same design without the sleeper. Removing the old placement alone left 660 to
1,815 us with 3 workers on 4 cores, because the kernel does not keep the control thread on the free
core while a mover runs there. Confining all of them to it gave 140 to 149, and 180 to 241 with the
long slice. `/proc/stat` says which cores are free, so pinned workers and queues that say nothing of
themselves work too.

## Why a first prototype failed without the short slice

It left 2.7 to 3.7 ms. Switching each part off shows two causes:

| Long slice, three runs | p99 |
|---|---|
| As shipped, 10 Gbit | 163, 169, 181 |
| The sleeper is not pinned | 848, 1,354, 1,778 |
| Movers do not yield between chunks | 210, 214, 288 |
| As shipped, 25 Gbit | 128, 147, 164 |
| Movers do not yield, 25 Gbit | 176, 289, 2,531 |

The sleeper wakes every few milliseconds to see whether the load has ended. My reading is that, with
the lent core busy, it wakes beside another worker, and the kernel then moves that worker to the
lent core. A short slice hides such a guest, and a long one does not. Workers that were pinned anyway
showed none of it. I had expected the yield to be the whole answer. It matters only when a mover never sleeps.

The benchmark had a third cause: an extra thread posted the records, and its own wait for a core was
most of the figure (3,270 us from the due time, 790 from the call). Workers post them now.

## When to borrow

The lent core idles for part of the time, and a graph pays for that. On a quiet 32-core host,
seconds and record p99, beside the same program with placement off:

| Rule | Seismic 8x4 | Off | Seismic 2x16 | Off |
|---|---|---|---|---|
| Movers use 0.1 of a core, and under a backlog the idle part is under 5% of the rank | 2.51 to 2.55, 3,500 | 2.40 to 2.52, 4,000 | 1.58 to 1.64, 2,800 | 1.61 to 1.72, 3,200 |
| The same, but under a backlog records count too | 2.41 to 2.50, 1,760 | 2.31 to 2.36, 2,330 | 1.66 to 1.76, 1,930 | 1.55 to 1.64, 2,600 |
| The first with 2%, and only while the other workers are busy | 2.25 to 2.38, 2,850 | 2.22 to 2.33, 2,280 | 1.51 to 1.64, 2,070 | 1.52 to 1.61, 2,470 |

Other changes landed between the rows. In the last, the medians of six runs favour borrowing by 2% on
16 cores. On 4 it still cost 2%, and 4% on `busy-sink`, although the lent core was nearly full. I did not find
out why. So under a backlog a rank of fewer than 12 cores now never borrows. Only 4 and 16 were measured.

Counting records was my wrong guess, made on three runs that favoured it by 1%. They never pause in
that graph, so a loan that a tile began lasted to the end. A second mistake was to begin a loan at
any stall and let `/proc/stat` show idle workers 40 to 120 ms later. That made `link-in` on two
ranks 3 to 4% longer. The process's CPU clock shows the same within a few ticks, and the graph is now level.
That test also protects a program with one task for each worker in lockstep, which a loan would
make twice as slow.

## Why it cannot deadlock

- A loan lasts 50 ms, and then another worker takes over. So a task that only the lender may run
  waits no longer. Ending one loan before asking for the next would leave the threads among workers
  20 times a second.
- If nobody takes over, the others may be in a barrier. The lender leaves after 200 ms, and the node
  does without for 2 s. Tasks that are all much longer than that look the same, so such a program
  borrows little and should leave a core free.
- A worker that runs a whole batch would keep callbacks behind the sleeper. `Batch::run_all` runs it last.
- Progress threads only try the lock that the lender holds, and wake it with a semaphore. Notifying
  a glibc condition variable may wait for a waiter that has been stopped.
- The health thread is never confined. The protocol sees a loan only as threads that run sooner or
  later, which the simulator already varies.

## What is missed

**25 Gbit/s.** One core sends 11 to 15 Gbit/s here, and idle cores 19 to 21. Of the sender's core, 33%
clears the pages of socket buffers (this kernel zeroes what it allocates), 13% copies, 7% checksums,
and most of the rest is the emulated link and the receiver's TCP. I tried two ways past one core:

| At 25 Gbit | p99 | Gbit/s |
|---|---|---|
| All on the lent core | 135 to 138 | 10.8 to 13.1 |
| When it is full, the least busy mover goes among the workers | 173 to 194, and 1,921 in one run with the long slice | 11.5 to 14.0 |
| All on the lent core, a later series | 148 to 157 | 12.1 to 15.5 |
| The second and third movers work as short tasks | 131 to 251 | 13.6 to 15.6 |

Neither gains more than the runs vary. The first also took p99 at 10 Gbit from 150 to between 280 and 680.

**p99.9 under 1 ms** is met in about half of the runs. A loan begins only after a stall, and a worker
that strays onto the lent core stays for a tick. Each costs a few records of the 1,500 in a run.

**Two ranks of 16 cores on a 32-core virtual machine** gave 590 to 1,670 us at 8.3 to 9.0 Gbit/s, where
it had been 3,100 at 6.1. The hypervisor seems to be the limit. The tail follows the steal time of the run:

| Cores of each rank | p99, three runs | Steal, ms |
|---|---|---|
| 4 | 201, 208, 239 | 0 to 10 |
| 8 | 195, 197, 245 | 10 to 20 |
| 14 | 926, 993, 1,455 | 70 to 610 |
| 16 | 593, 1,237, 1,670 | 80 to 600 |
| 16, with workers in `SCHED_IDLE` | 1,053, 1,771, 2,086 | 190 to 510 |

With the last rule, runs with 850, 140 and 30 ms of steal gave 2,763, 1,081 and 843 us, at 7.6, 8.5 and
9.2 Gbit/s. With a free core and 810, 60 and 20 ms, they gave 2,021, 793 and 263 us, at 7.7, 9.0 and 9.3.
Eight senders of 3 cores gave 537 to 1,024 us at 8.9 to 9.3, where it had been 1,300 to 2,640 at 6.5 to 6.8.
Those senders take turns, so each begins many loans, and each loan begins with a stall.

Pinned workers, one endless loan, never leaving a shared core, and a lender that spins to keep its
virtual CPU awake all left the tail on 16 cores at 440 us or more, and mostly over 1 ms. It needs measuring on machines that the ranks do not share.
