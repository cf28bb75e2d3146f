# Where the time goes, after 0.6

## The questions

1. How far is the main job from its limit and from bare TCP on the same machines, and how does a tuned UCX fare there? Only about 500 machines can say.
2. Which set-up of UCX is the best between machines, and what does a hub's CPU go to? Eight machines answer both, and rehearse the scripts.
3. What do the new rules for jittery paths gain between separate kernels, and why do graphs with tiles still trail? The same eight answer that.
4. Which phases make up a stall on 4,096 ranks? [Another entry](a-changing-pool-on-machines.md#the-phases-on-4096-ranks) has the answer.

All machines were virtual. Their traffic goes through tunnels on the ranks' own cores, with least round trips of 1 ms or more. Speeds vary between runs, and by up to twice between machines.

## The table

40 million tasks and 80 million transfers (584 GB) on **512 ranks of 2 cores, on 500 machines**. That is a sixteenth of the user's cores. *New* has [the window for jitter](windows-on-paths-with-jitter.md)
and [grouping by senders](grouping-by-senders.md), as in 271838de. It lacks the later changes for slow peers and chains. The order was new, the floor, UCX, 0.6, new and the floor. Every run of the graph gave
the digest `af016f9ad7486d9d`, and every rank the status 0.

| | 0.6 | New, second run | UCX |
|---|---|---|---|
| **Time, s** | **54.4** | **53.7** (the first run 57.5) | **57.4** |
| **The limit, s:** a hub's 11.5 s of work, over the 80% of its cores that its host gave it | 14.4 | 14.4 | 14.5 |
| **Bare TCP, s:** the slowest hub, in two runs | 37.4, 36.1 | The same | The same |
| Times the limit; times bare TCP | 3.8; 1.48 | 3.7; 1.46 | 4.0; 1.56 |
| **Phases, s:** half of the ranks, 90%, the last | | | |
| Read and joined, from the launch | 0.3, 0.4, 0.6 | 0.2, 0.3, 0.4 | |
| Memory warmed, from the launch | 0.8, 0.8, 2.1 | 0.6, 1.1, 2.2 | |
| A quarter of the tasks | 12.8, 13.4, 13.8 | 12.5, 13.8, 14.3 | |
| Half | 25.8, 26.9, 27.1 | 26.1, 27.1, 27.6 | |
| Three quarters | 40.1, 41.0, 41.3 | 39.3, 40.1, 40.4 | |
| All | 53.4, 54.1, 54.4 | 52.4, 53.4, 53.7 | |
| The long tail | 0.3 | 0.3 | |
| **One transfer, ms:** typical, slowest 1%, slowest | | | |
| A record | 1.4, 27, 3,344 | 1.4, 26, 437 (915) | 1.3, 27, 735 |
| A tile | 9.4, 1,309, 6,517 | 8.7, 1,208, 8,812 | |
| **The workers' time, until 90% were done** | | | |
| In a task, half of it without the core | 21.5% | 22.0% | |
| Posting, callbacks and waking | 6.4% | 6.3% | |
| Waiting for a block that another rank had not made yet | 41.0% | 41.5% | |
| Waiting for a record on its way | 29.7% | 28.5% | |
| Waiting for a tile or an own task, or finished | 1.4% | 1.8% | |
| **The machines' cores:** hubs, the others | | | |
| In programs, the tunnel's among them | 33%, 17% | 33%, 18% | 31%, 15% |
| In the kernel, mostly sending and receiving | 40%, 24% | 39%, 25% | 38%, 20% |
| Waiting for a disk | 0% | 0% | 0% |
| Taken away by the machine's host | 13%, 2% | 12%, 2% | 10%, 2% |
| Idle | 15%, 56% | 16%, 56% | 22%, 63% |
| **Why the last were last** | Rank 160 is a hub, with twice the work. It was idle for 3% of the time, and its host took 20% | The same, and 5% | The same hub was the busiest |

**Bare TCP** is `bench graph --floor hub` in all 64 groups of 8 at once, each with its share of 625,000 tasks. A hub then does its tasks and moves its bytes with checksums, with no dependencies. The groups took from
23.6 to 37.4 s, and 28 at the median. Steps wait for their neighbours, so the slowest group counts. Hub 160 was among the slowest three both times. The limit leaves out the links, which were not measured
alone this time. With the 25 s of [the last table](where-the-time-goes.md), the job takes 2.1 times its limit.

**UCX** slept, with a lane of its own for records. On 8 such machines, five set-ups took from 14.9 to 15.9 s in two rounds, and this one 15.2. ZeroMQ took 17.2. None that spins was tried, since a rank has two cores.

## What it says

- **Both targets are missed:** twice the limit, and 1.2 times bare TCP. Landfall loses 17 s beyond bare TCP, and UCX 21, which is within the noise of single runs.
- **Bare TCP alone takes 2.5 times the limit.** So no library gets within twice the limit on these machines. The slowest hub pays the tunnel, and its host takes a fifth of what is left.
- **The new rules gain nothing at this size,** but for the slowest record. I had expected a tenth, as on 8 machines.
- **The 17 s are the slowest hub's CPU.** These are its core-seconds, over each whole run:

| Hub 160 | Bare TCP | New | UCX |
|---|---|---|---|
| The process, outside the kernel. The tasks are 22.8 | 25.1 | 31.9 | 31.6 |
| The process, in the kernel | 5.8 | 12.1 | 13.9 |
| The tunnel's process | 11.8 | 18.6 | 21.3 |
| Taken away by the host | 16.3 | 20.9 | 23.3 |
| Idle, with the start | 0.7 | 8.9 | 13.9 |
| Packets, in thousands | 174 | 289 | 372 |

Each row but the last two grows with the packets and wake-ups. The floor serves its sockets once a millisecond at both ends, and nothing waits for a hop there. A hub already reads in groups of 1 ms, and
[may not wait longer](../docs/reference/promises.md).

## Eight machines

Each series alternated the systems, at c56a3b52. Digests agreed. The medians come first, and the runs follow in order.

| | New | 0.6 | UCX | Bare TCP | Rounds won against UCX |
|---|---|---|---|---|---|
| `seismic-8x4` on 2 cores each, s | **11.8:** 13.1, 12.5, 11.0, 11.8, 11.7 | 13.9 | 15.1: 15.3, 14.9, 13.9, 15.2, 15.1 | 9.6 | 5 of 5 |
| On 4 workers each, where the hub has 8 cores | 4.55: 4.3, 4.8, 4.1, 6.3, 7.1, 4.2 | 4.74 | **4.15:** 4.0, 4.3, 3.9, 5.7, 6.3, 3.7 | 2.86 | 0 of 6 |
| Its slowest record, ms | 25 to 54 | 59 to 1,882 | 28 to 49 | | |
| The same with no work and no tiles, s | **2.33** | 2.38 | 2.55 | | 3 of 5 |
| `fat`, thousands a second. ZeroMQ gave 62 | **83:** 34, 86, 81, 71, 86, 90 | 49 | 61: 47, 60, 53, 62, 68, 75 | | 5 of 6 |
| `halo`, 100 steps, s | 0.93 | 0.99 | 0.92 | | 2 of 6 |
| `cg`, 100 steps, s | 1.59, from 1.1 to 2.8 | 1.50 | **1.26,** from 1.1 to 2.7 | | 1 of 6 |
| `tiled-cholesky`, s | 2.13, from 2.08 to 2.18 | 2.08 | **1.82,** from 1.78 to 1.86 | | 0 of 5 |

So where the hub's cores are the limit, Landfall loses 0.4 of what UCX does, and takes 1.23 times bare TCP. Where they are not, it loses 1.3 times as much. The hops alone are then most of the time, and are level.
Turning off pauses, hand-offs, tail probes or the posters' own writes changed nothing beyond the noise. [The cost of a pull](tiles-between-machines.md) explains most of `tiled-cholesky`. The seismic graph's gap came and went in later series, and is not explained.
