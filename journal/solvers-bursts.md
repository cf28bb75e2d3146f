# A solver's bursts

Figures are from virtual machines of 32 EPYC cores with Linux 6.18. Every digest agreed. A series that lost time to the host's other
tenants is called *noisy*. [The switches and scripts](patches/burst-trials.patch) are kept.

## The problem

`cg-8x4` took 2.03 s over a floor of 1.22. Its tasks end together, so each rank sends and receives about 16 blocks within 0.3 ms. Traces of the scheduler showed three stalls in such a burst:

- A worker was woken behind another. `Seating` could move it only once it ran.
- A worker's job stopped after three turns, and left the rest to the control thread. That lost its core with the engine in its hands. 39 of the 99
  blocks on the critical path were read by it, after 1,280 us at the median, against 340 for the others.
- A fifth of the sends missed the express lane, most because another poster had it. Each woke the control thread.

## Each change by itself

Switches were set at random over 114 runs of `cg` on a quiet host, and over 31, 18 and 17 slightly noisy runs of the others. Per cent of the run time, with
standard errors of 0.6, 1.2, at least 0.4, and 1.0. The bold ones were kept.

| | `cg` | `multigrid` | `halo` | `sweep` |
|---|---|---|---|---|
| **The runner's workers pin themselves while several compute** | -12.8 | -1.9 | +1.2 | -2.3 |
| **A job takes up to 12 turns** | -8.6 | -0.9 | +2.2 | +0.5 |
| **A poster leaves its frames to the one that is writing** | -2.9 | -1.8 | -2.2 | -0.3 |
| No hand-off while every worker sleeps | -1.7 | | | |
| The control thread then wakes one before it reads | -1.4 | | | |
| Every confirmation may wait for a ride | -0.7 | | +2.1 | +1.9 |
| The control thread leaves missed sends to the job for 0.2 ms | -0.6 | +0.2 | +1.7 | +1.9 |
| It offers again while the last job is still queued | -0.2 | -0.9 | +0.8 | -0.1 |
| Hand-offs from half a core of load | +0.5 | | | |
| The job runs its callbacks itself (`cg`), or pushes them last | +6.5 | +1.7 | | |

Eighty iterations of `cg` went from 362 ms (358 to 370) to between 276 and 301. The first row is no gain of the library's: the peers share it,
and it took the floor from 220 to 192 ms. Passengers cut the sends that the engine writes to 720 of 15,500, from 2,800 on a busy host.

[An earlier series](where-a-solver-waits.md#fewer-wake-ups-of-the-control-thread) had found only 1% in nine turns, and I do not know why. My own guess was
that riding confirmations would gain most, after three noisy runs in which they gained 8%. They gain nothing with a plain queue.
The two rows on sleeping workers would need a new method of `ReadyQueue`, and were left out.

With a cooperating queue, `cg` took 293 ms in the middle of 46 runs, so it is no longer ahead of a plain one. There, riding confirmations gained 4.9%, and
a control thread that waits 0.8 ms for a worker to fall idle gained 4.8%. With both it took about 280. Neither was built properly.

## Hand-offs beside a few tiles

A trace of `multigrid` had 8,800 turns of the control thread and only 2,400 jobs. Each cycle has a few blocks pulled, and each of those suspended
hand-offs for 20 ms, which is a cycle. That is now 2 ms. In a noisy series:

| Per cent, with standard errors of 2.1 and 1.2 | `multigrid` | `sweep` |
|---|---|---|
| **Hand-offs resume 2 ms after a tile** | -5.5 | -2.0 |
| A poster that finds the control thread in a long turn has its core scheduled again | -3.8 | -1.8 |
| A job that finds it so moves it to its own core | -0.8 | +0.4 |
| The lane's rule against bursts applies only to a thread's own last write | -7.3 | |

The second and last rows seemed to cost `cg` over 10%, with a standard error of 7, so they were not kept. They deserve a quiet host.
So does the first: it left `multifrontal` level, but `tiled-cholesky` took 1.48 and 1.54 s with it in two disturbed runs, against 1.39 and 1.40 without.

## What is left

Microseconds of the critical path in one iteration or cycle, in one traced run each. `multigrid` was traced before the longer jobs and the 2 ms.

| | `cg` | `multigrid` |
|---|---|---|
| Work | 1,620 | 8,600 |
| Tasks that were pre-empted | 140 | 1,550 |
| Waking a worker for a ready task | 190 | 500 |
| Small hops: until they are written, which is mostly a root's seven sends in a row | 320 | 500 |
| Until they are read | 550 | 600 |
| Until their callbacks | 190 | 250 |
| Hops of 12 or 16 KB | 480 | 950 |
| Hops of 64 and 256 KiB | | 6,750 |
| All; the floor | 3,600; 2,400 | 20,000; 12,000 |

- **`cg`** has no stalls left. A hop is a write and two or three wake-ups of halted cores, where the floor has one wake-up. Five hops with one more wake-up of 40 us and a write and
  read of 40, and twice 150 us for the root's sends, make a roofline of about 3,100 us. Untraced, an iteration takes 3,450 to 3,750.
- **`multigrid`** sends 5.2 MB from each rank in a cycle, which is 4,200 us of its link, and the floor ignores that. With the other hops, the roofline is near the polling UCX's 17,100.
  Half of that peer's loss would be 14,600, which the link does not allow unless most of it overlaps with other patches' work.
- **`sweep`** and **`multifrontal`** wait for busy workers, not for messages. Of critical paths of 224 and 316 ms, work was 93 and 100, tasks waiting for a worker 109 and 158, pre-emption 8 and 7,
  and hops 10 and 28. Only less CPU for each message helps there, as on [`halo`](who-reads-and-writes.md#the-roofline).
- **`cg-2x16`** has 16 patches for 14 workers, so its longest step runs twice. With no reserved core it now takes 633 ms for 200 iterations, against 858, and `multifrontal-2x16` 859 against 1,024.
  But `multigrid-2x16` takes 504 against 439, and [seismic loses](the-hubs-turns.md#reserved-cores-are-not-what-seismic-2x16-lost). Those are single runs, and the default stays.

## Graphs that were held out

Three uneven shapes for 8 ranks of 4 cores were first run after the first three changes had been chosen. **The host was noisy,** so these are both runs, or the only one, in ms.
The column for 2 ms was seen before that change was kept.

| | Shared memory | Before | The three changes | And 2 ms | ucx-spin-eager | ucx-sleep-eager | ucx-sleep-split |
|---|---|---|---|---|---|---|---|
| Ranking a power-law graph, with blocks of up to 48 KB | 993, and 686 over ideal links | 972, 1,214 | 943, 960 | 1,095 | 981, 983 | 1,029, 1,029 | 1,073, 1,121 |
| Two coupled models, up to 2 MB | 1,224 | 1,682, 3,413 | 1,697, 3,810 | 1,608 | 1,533, 2,612 | 1,726, 1,920 | 1,650, 1,923 |
| A tensor contraction, up to 1.5 MB | 846 | 1,026, 1,230 | 969, 1,111 | 984 | 1,289, 1,545 | 910, 974 | 912, 914 |

By the best runs, Landfall leads the best peer on one by 4%, and trails on two by 5 and 6%. It is nowhere near half of their loss. The two with large blocks were not profiled.

## Rows that did not move

| | Old seating | New |
|---|---|---|
| `seismic-8x4`, s | 2.34, 2.26 | 2.28, 2.25 |
| `tiled-cholesky-8x4` | 1.37, 1.37 | 1.38, 1.36 |
| `multifrontal-8x4` | 0.93, 0.93 | 0.94, 0.93 |
| `path-8x4` | 1.59, 1.57 | 1.59, 1.62 |
| `record-chain` without and with the three changes, noisy | 1.21, 0.92 | 1.14, 1.23 |
| The same on two ranks of a busy host, five runs | 0.40 to 0.61 | 0.41 to 0.61 |

`tiled-cholesky`, `compute` and `path` have [had attempts](the-main-job-beside-the-peers.md#what-each-change-gains), but still have no profile from a quiet host.
