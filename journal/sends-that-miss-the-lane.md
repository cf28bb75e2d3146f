# Sends that miss the express lane, and other waits for a core

Figures are from a quiet virtual machine of 32 EPYC cores with Linux 6.18, at 422f877.
[`crit.py`](patches/hub-and-solver-trials.patch) lays the critical path beside a trace of the scheduler.

## The problem

A quarter of the sends of `cg-8x4` are not written by their posters, mostly because another thread has the lane. Each wakes the control thread, which may
then wait out a whole task. Milliseconds of the critical path in one traced run of 150 iterations each:

| | Before | With a worker called |
|---|---|---|
| Work | 233 | 232 |
| A block of 12 KB waits for the control thread to write it | 34 | 14 |
| For a worker's turn to write it | 30 | 35 |
| It waits to be read | 97 | 96 |
| Of those three rows, while a pre-empted thread of that rank waited for a core | 89 | 79 |
| The four hops of 32 bytes | 176 | 170 |
| A ready task waits for a worker | 54 | 64 |

## Options

Medians and ranges of four alternating runs, in ms.

| | `cg-8x4`, 200 iterations | `multigrid-8x4`, 30 cycles |
|---|---|---|
| Before | 852 (851 to 855) | 576 (564 to 580) |
| **The post also queues a turn's job, and whoever comes first writes** | 811 (800 to 840) | 570 (559 to 581) |
| That, and no hand-off while three workers sleep | 845 (835 to 860) | |
| That, and the worker runs its turn's callbacks itself | 884 (877 to 899) | |
| That, and an invited share of 2 MiB | | 560 (552 to 563) |
| That, and invitations beside six rivals | | 571 (562 to 574) |

I expected the third and fourth rows to gain, since each saves a wake-up. The share of 2 MiB has now gained 2% twice, but has still not run beside records or a shallow port.

On two ranks of a busy host, having the control thread rest for as long as its turn had lasted gained `cg` nothing and cost `multigrid` 9%. Having the poster spin for the lane, as a bound, took
6% off `cg`. So it may pay to have the lane's writer take a second poster's frames along.

## A deadlock on the way

The first version pushed the job to any queue. A scheduler that posts under the lock which its `push` takes then hung on itself, in 3 runs of 3. So a queue must
say `push_takes_no_lock`. `ThreadPool` and the graph runner do, and the adapters do not yet.

## Small blocks behind tiles

One pulled block of over 8 KiB had every later one to that peer pulled too, until all had arrived. Now a message of at most half the size of the smallest of those still goes at once.
The shuffle with hot keys took 1.45 and 1.48 s, against 1.51 and 1.54.

## Chains

The worker of an idle rank wakes on the control thread's core, so all that the thread does after its push is on the path. Its samples of thread usage, 15 us every 2 ms,
are now a second apart unless the movers work. `record-chain` then took 0.87, 0.87 and 0.88 s, and the chain of 70 KB 0.44, 0.46 and 0.47. The change was not timed alone.

## What to try next

Most of the long hops now have a thread that was **pre-empted**, and not one that was woken and left waiting. My reading is that a turn pushes its callbacks before it writes, and the worker
that it wakes takes its core while it still has the engine. Try pushing only once the engine has been given back.
