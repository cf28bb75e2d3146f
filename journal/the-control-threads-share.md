# The control thread's share of a core, and what else the graphs waited for

Figures are from virtual machines of 32 EPYC cores with Linux 6.18, with [switches](patches/share-trials.patch) in one build and runs in a random order. The first series was quiet
for two thirds of its runs, and only those are given, so most cells are single runs. **The second was starved by its host,** and took twice as long for each graph. So **the kept changes were never timed
together on a quiet host,** and nor were the peers or the gate. Digests were not compared between variants, but the runner checked every block.

## Why `seismic-2x16` lost without reserved cores

With 300,000 tasks, and a floor of 2.33 s. Times are the hub's, in ms, from `schedstat` and from stamps round the runner's lock.

| | Seconds | Record p99 | Control thread: ran, waited for its core | Workers asleep on the lock | Movers' CPU |
|---|---|---|---|---|---|
| As it was | 2.36, 2.41, 2.41 | 3.5, 4.1, 4.1 | 1,200, 470 to 670 | 106 to 176 | 500 |
| The same, once | 2.78 | 6.4 | 1,350, 660 | 254 | **3,200** |
| **A poster on its core yields to it** | 2.27 | 3.0 | 1,230, **104** | 272 | 490 |
| The runner yields after every task | 2.30 | 3.3 | 1,280, 77 | 279 | 500 |
| **Tasks are chosen 0.3 ms ahead,** not 0.064 | 2.30 | 2.9 | 1,110, 371 | **42** | 500 |
| One mover | 2.31, 2.32 | 2.7, 2.6 | 1,170, 520 | 160 | 470 |
| No pacing of tiles | 3.04, 3.07 | 9.2, 12 | | | 900, 2,000 |
| No long window for a crowded rank | 2.72, 2.93 | 8.4, 11 | | | 800, 890 |
| Pauses of 0.25 ms at most | 2.50 | 4.9 | 1,270, 636 | | |
| Posters on other cores prompt its core | 2.47 | 4.4 | 1,250, 866 | | |
| Workers are not pinned | 2.43, 3.14 | 4.0, 5.4 | | | |
| No long chunks; no seats for movers; workers in `SCHED_BATCH` | 2.38, 2.51; 2.38; 2.40 | | | | |

There are three causes.

1. **The control thread needs half of a core, which is all that it can get beside a worker.** Reading the CPU clock only has the kernel look again, and it then finds the thread in debt. A yield
   [had been rejected](cost-of-a-record.md) for what it gives to a third thread. It is now made only on that thread's core, while it groups and is due, on a rank of eight cores or more, and it rests after a long absence.
   The timed form had no rest and did not ask for grouping. The kept form cut the thread's waits by 40% on the starved host.
2. **It takes the core of a worker that holds the runner's lock,** and fifteen others stop. Tasks that are chosen ahead bridge that. The kept 0.256 ms is also how long an urgent task may wait behind them. Ranks of four cores are as before.
3. **In some runs the movers wake ten times as often, and that is not mended.** On the starved host, the two worst such runs were those in which trials had gone to 8 or 16 flows, which divide one wire limit.
   One mover probably gains by keeping to fewer. [Sets of two flows](patches/callback-tray-and-two-flows.patch) under a backlog could not be judged there, and may cost `fat --case tiles`. Try that first.

## Waking workers

One thread woke up to 16 workers, and only then posted its sends. In a solver that is the rank with the sum, which all others wait for.

| Seconds | `cg-2x16` | `cg-8x4` | `multigrid-8x4` | `halo-8x4` |
|---|---|---|---|---|
| As it was | 1.56, 1.56 | 1.74 | 1.71, 1.71 | 1.19, 1.19 |
| **Each thread wakes two** | 1.44 | 1.67 | 1.68 | 1.18 |
| **Sends go first,** kept for up to eight | 1.51 | 1.68, 1.70 | 1.71 | 1.18, 1.19 |
| Idle workers spin and yield for 0.2 ms | 1.44 | 1.61, 1.64 | 1.63 | 1.19 |
| Workers in `SCHED_BATCH` | 1.59 | 1.69, 1.70 | 1.67, 1.69 | 1.20 |

These are the runner's, so the peers and the floors share them, and **the share of the best peer's loss is not known to have moved.** Spinning was left out: it would change what every figure of a sleeping system means.

Two shapes were written afterwards, and run only on the starved host, with all switches off and on. Global sums on four ranks of eight cores took 1.99 and 2.09 s, and then 1.77 and 1.90. An uneven mesh on two of 16 took
2.07 and 2.20, and then 1.97 and 2.16.

## `seismic-8x4` stays at 1.07 times its floor

It took 2.21, 2.23 and 2.27 s over 2.07. No switch left that range by more than 1%: one mover gave 2.19 and 2.21, and the yield 2.22. The hub never idles, so only less CPU helps.
CPU-ms of the long graph's hub in one profile, which with a busy host slowed it to 6.86 s. The work is 18,880, and 1.05 times the floor allows about 4,000 more.

| Part | CPU-ms |
|---|---|
| The control thread in the kernel, with the emulated link | 1,570 |
| Its own copies and checksums | 370 |
| The rest of it, mostly cache misses in `Lookahead` and the tables | 1,040 |
| The movers' copies and checksums; the rest of them | 720; 790 |
| Interrupts and switches on workers | 940 |
| Walking each batch of callbacks | 240 |
| The runner's bookkeeping; the library's posts and callbacks | About 620; 200 |

[Passing a batch without walking it](patches/callback-tray-and-two-flows.patch) and prefetching the bookkeeping aim at the last two rows, and so at 2% at most. They ran only on the starved host, and were not kept.

## A dot product behind records

It had taken 1.4 ms, and then 4.6. I expected the window of records. The cause was [the overflow](windows-of-records.md#a-cap-on-each-flow), which takes a full link for a capped flow: with it off, the probe gave 1.4 and 1.5 ms
against 2.8 to 9.7. It also often left one direction under half of the link. An overflow must now beat the connection's rate by 1.4 within 150 ms, or it ends and rests for 4 to 64 s.

On four cores of a crowded host, a second into the stream, eight runs gave 1.1, 1.6, 1.9, 2.3, 2.5, 2.9, 3.7 and 7.1 ms. I did not trace the slow ones. **The probe itself measures 0.3 s into the stream,** while the trial's bundles still
drain, and gave 4.1 and 5.4. Capped flows kept 0.88 in their first 96 MiB. A limit on the bytes in bundles would shorten the trial.

## The probes, and what remains

One run each on those crowded cores.

| What waits | Its script | Measured | Target |
|---|---|---|---|
| A sum beside tasks of 4 s | Ran | 0.13 s | Met |
| A send behind a get or multicast | Passes | 20 and 21 ms, and 16 behind a send | Met on [a quiet host](cheap-hops.md#the-waits-of-sums-gets-and-bursts-on-a-quiet-host) |
| Early messages with many priorities | Passes | 1.3 times | 1.2, met there too |
| Capped flows; a late channel | Pass | 0.89 or more; flat | Met |
| A dot product | Passes | See above | 2 ms: **missed** during a trial. Otherwise about 1 ms is the narrowest window's queue, which has 2.1 ms of the link for both ways |
| Gets of 4 and 8 KiB on loopback | Passes, at its limit of 2 | 1.7 and 1.6 times: 13 us a get against 7.7 | 1.3: **missed**, and not worked on. The excess is [allocations and a copy](waits-of-sums-and-gets.md#small-gets) |
| A burst of 4,000 records | Has no verdict | A p99 of 24 ms, and 20 with the switches, in the second series | 7.6: **missed**, and not worked on. [7 ms](windows-of-records.md#a-late-answer-is-not-always-a-queue) are one thread's writes. The rest has not been traced on a quiet host |

Racks were not run. Chains, `sweep`, `link-out` and `tiled-cholesky` were not worked on. Their accounts are still those of [hops](cheap-hops.md), [solvers](solvers-bursts.md#what-is-left),
[the link](order-on-the-link.md#what-stands-between) and [tiles](walking-the-paths-of-tiles.md#the-critical-paths).
