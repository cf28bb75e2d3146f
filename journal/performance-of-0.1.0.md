# The performance of 0.1.0

The performance page as it stood for 0.1.0, or for the earlier commit that a section names. Workers
ran in `SCHED_IDLE` unless a case says `normal`, and tasks read their CPU clock. Both flatter every
system that sleeps: see [measuring as the user runs](measuring-as-the-user-runs.md).
[Today's figures](../docs/performance.md) are not comparable with these.

Landfall against Open MPI 5.0.11, UCX 1.22.0 and ZeroMQ 4.3.5, all over TCP. In every table,
"advantage" is the ratio of medians to the best peer set-up for that case: above 1, Landfall is
better, and below 1 it loses. [benchmarks.md](../docs/internals/benchmarks.md) has the method and the options.

## Targets

| Scenario | Target | Outcome |
|---|---|---|
| `graph` | Fastest on every graph, losing half as much time over the bound as the best peer | **Missed.** Fastest on 9 of 12 and within 1% either way on 3, with half the loss on 4. On [a second host](#on-a-second-host), fastest on 7 and up to 5% behind on 5 |
| | Progress threads under half a core on the seismic shape | **Missed** |
| `fine` | Tasks half as long as the best peer needs | **Missed.** Ahead on 2 ranks, and behind spinning peers on 8. A sleeping thread pays for two wake-ups in each step |
| `tiles` | p99 half that of the best sleeping peer, and with 8 senders of any | Met with 8 senders at 10 Gbit/s, also with background-class workers on every core. **Missed** with one sender, at 25 Gbit/s, and against spinning UCX with default-priority workers. The sleeping set-ups that beat Landfall leave a third of the link idle |
| | p99.9 under 1 ms, and goodput 90% of the link | Met, but for 89% with 8 senders at 25 Gbit/s. Both are **missed** with default-priority workers |
| | Messages of 64 KB to 1 MB within twice their idle time plus 0.3 ms | Met |
| | p99 under 2 ms with default-priority workers | Met with 8 senders at 10 Gbit/s. **Missed** with one, and at 25 Gbit/s |
| `notice` | Ahead of sleeping UCX | **Missed.** The two are level: their ranges overlap at every depth |
| | Flat within 20%, and 100 times better than `MPI_Testsome` from 50,000 receives | Flat. It is 100 times better at 500,000, and that is **missed** at 50,000 |
| `rate` | Twice the best peer, at half the CPU | Met against one connection, except at 50,000 in flight from 8 threads. **Missed** against ZeroMQ and UCX on four, since one thread at each end handles every record |
| `bulk` | From 4 MB, twice a peer as it ships at no more CPU, and level with one given as many threads | Twice Open MPI as it ships. **Missed** for CPU at 4 MB, and against four threads: three of Landfall's four move bytes, and they also checksum them |
| | No doubling of size loses over 10% | **Missed** once, by the medians of three runs of `landfall bench bulk`: 16 MB is 10.5% below 8 MB. Runs differ by more |
| `early` | Within the budget | Met |
| `idle` | Under 0.5% of a core | Met |
| `start` | Twice as fast as `mpirun`, with at most 32 sockets a rank | Met |
| `failure` | Errors within 8 s, and 100 ms after a crash; healthy pairs unharmed | Met |
| Depth | A message costs within 20% of its CPU at 1,000 in flight | Met at 50,000 on every rank (`rate`'s `ring` cases) and at 500,000 on one |
| In a job of 512 | `rate`, `notice` and `tiles` lose at most 20% | Met for `tiles`, and for `rate` and `notice` [when run in turn](#inside-a-job-of-512). **Missed** for `notice` and one-tag `rate` in the saved tables, whose cases ran at different times |

## Task graphs

`bench/compare graph`: the [benchmark graphs](../docs/reference/graphs.md) on 10 Gbit/s links, on 8 ranks of 4 cores
and on 2 ranks of 16.

| Run time / lower bound | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `seismic-8x4` | 1.17 | 1.3 | 1.8 | 1.11 |
| `compute-8x4` | 1.1 | 1.11 | 1.35 | 1.01 |
| `path-8x4` | 1.17 | 1.2 | 1.49 | 1.03 |
| `link-out-8x4` | 1.01 | 1.14 | 1.18 | 1.12 |
| `link-in-8x4` | 1.01 | 1.1 | 1.15 | 1.09 |
| `depth-8x4` | 1.07 | 1.16 | 4.58 | 1.08 |
| `seismic-2x16` | 1.09 | 1.32 | 2.24 | 1.21 |
| `compute-2x16` | 1.04 | 1.06 | 1.2 | 1.02 |
| `path-2x16` | 1.09 | 1.12 | 1.68 | 1.03 |
| `link-out-2x16` | 1.02 | 1.01 | 1.25 | 0.995 |
| `link-in-2x16` | 1.01 | 1.01 | 1.23 | 0.996 |
| `depth-2x16` | 1.08 | 1.1 | 7.01 | 1.02 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | Seconds | Ideal links / bound | Record p99, us | Progress cores |
| --- | --- | --- | --- | --- | --- | --- |
| `seismic-8x4` | landfall | 1.17 (1.14 to 1.18) | 2.12 | 1 | 893 | 0.56 |
| `seismic-8x4` | mpi-plain | 1.8 (1.8 to 1.82) | 3.27 | - | 7,930 | 1 |
| `seismic-8x4` | mpi-probe-nap-chunks | 1.31 (1.3 to 1.39) | 2.37 | - | 3,380 | 0.641 |
| `seismic-8x4` | ucx-sleep-split-normal | 1.3 (1.28 to 1.31) | 2.35 | - | 3,960 | 0.523 |
| `seismic-8x4` | zeromq-split-chunks | 1.73 (1.71 to 1.76) | 3.13 | - | 2,260 | 0.971 |
| `compute-8x4` | landfall | 1.1 (1.1 to 1.11) | 1.69 | 1 | 795 | 0.231 |
| `compute-8x4` | mpi-plain | 1.35 (1.34 to 1.36) | 2.07 | - | 2,460 | 1 |
| `compute-8x4` | mpi-probe-nap-chunks-free | 1.16 (1.15 to 1.16) | 1.77 | - | 2,520 | 0.421 |
| `compute-8x4` | ucx-sleep-split-normal | 1.11 (1.11 to 1.11) | 1.7 | - | 2,750 | 0.203 |
| `compute-8x4` | zeromq-split-chunks | 1.19 (1.17 to 1.2) | 1.81 | - | 1,930 | 0.308 |
| `path-8x4` | landfall | 1.17 (1.16 to 1.18) | 1.39 | 1 | 1,660 | 0.32 |
| `path-8x4` | mpi-plain | 1.49 (1.48 to 1.5) | 1.76 | - | 12,600 | 1 |
| `path-8x4` | mpi-probe-chunks | 1.22 (1.2 to 1.24) | 1.44 | - | 10,500 | 1 |
| `path-8x4` | ucx-sleep-split-chunks-free | 1.2 (1.2 to 1.34) | 1.42 | - | 9,040 | 0.264 |
| `path-8x4` | zeromq-split-chunks-free | 1.23 (1.21 to 1.32) | 1.46 | - | 5,240 | 0.349 |
| `link-out-8x4` | landfall | 1.01 (1.01 to 1.01) | 1.72 | 1 | 414 | 0.175 |
| `link-out-8x4` | mpi-plain | 1.18 (1.17 to 1.18) | 2 | - | 2,390 | 1 |
| `link-out-8x4` | mpi-probe | 1.18 (1.17 to 1.18) | 1.99 | - | 2,690 | 1 |
| `link-out-8x4` | ucx-sleep-split-chunks-free | 1.14 (1.11 to 1.14) | 1.93 | - | 2,390 | 0.126 |
| `link-out-8x4` | zeromq-split-chunks-free | 1.22 (1.13 to 1.23) | 2.06 | - | 2,460 | 0.138 |
| `link-in-8x4` | landfall | 1.01 (1.01 to 1.01) | 1.67 | 1 | 352 | 0.145 |
| `link-in-8x4` | mpi-plain | 1.15 (1.15 to 1.15) | 1.9 | - | 2,720 | 1 |
| `link-in-8x4` | mpi-probe-chunks | 1.11 (1.11 to 1.12) | 1.84 | - | 5,830 | 1 |
| `link-in-8x4` | ucx-spin-split-free | 1.1 (1.1 to 1.11) | 1.83 | - | 2,880 | 1.1 |
| `link-in-8x4` | zeromq-split-chunks | 1.22 (1.2 to 1.24) | 2.02 | - | 2,950 | 0.115 |
| `depth-8x4` | landfall | 1.07 (1.07 to 1.09) | 1.46 | 1 | 1,950 | 0.149 |
| `depth-8x4` | mpi-plain | 4.58 (4.15 to 4.64) | 6.26 | - | 2,060,000 | 1 |
| `depth-8x4` | mpi-probe-nap | 1.32 (1.19 to 1.56) | 1.8 | - | 554,000 | 0.534 |
| `depth-8x4` | ucx-sleep-split-normal | 1.16 (1.15 to 1.17) | 1.59 | - | 7,270 | 0.435 |
| `depth-8x4` | zeromq-split-chunks | 1.34 (1.32 to 1.34) | 1.83 | - | 3,570 | 0.898 |
| `seismic-2x16` | landfall | 1.09 (1.07 to 1.09) | 1.43 | 1 | 1,920 | 0.751 |
| `seismic-2x16` | mpi-plain | 2.24 (2.18 to 2.29) | 2.94 | - | 12,100 | 0.995 |
| `seismic-2x16` | mpi-probe-chunks | 1.41 (1.4 to 1.43) | 1.85 | - | 4,590 | 0.994 |
| `seismic-2x16` | ucx-spin-split-free | 1.34 (1.28 to 1.41) | 1.75 | - | 5,050 | 1.21 |
| `seismic-2x16` | zeromq-split-chunks-free | 1.32 (1.31 to 1.34) | 1.73 | - | 5,310 | 1.69 |
| `compute-2x16` | landfall | 1.04 (1.03 to 1.04) | 1.52 | 1 | 926 | 0.518 |
| `compute-2x16` | mpi-plain | 1.2 (1.2 to 1.21) | 1.77 | - | 5,700 | 0.996 |
| `compute-2x16` | mpi-probe-nap-chunks | 1.07 (1.07 to 1.07) | 1.58 | - | 3,020 | 0.557 |
| `compute-2x16` | ucx-sleep-split-chunks-free | 1.06 (1.05 to 1.06) | 1.56 | - | 1,970 | 0.627 |
| `compute-2x16` | zeromq-split-chunks | 1.07 (1.07 to 1.08) | 1.58 | - | 2,520 | 0.915 |
| `path-2x16` | landfall | 1.09 (1.08 to 1.1) | 1.23 | 1 | 1,840 | 0.637 |
| `path-2x16` | mpi-plain | 1.68 (1.66 to 1.68) | 1.89 | - | 210,000 | 0.992 |
| `path-2x16` | mpi-probe-chunks | 1.28 (1.28 to 1.29) | 1.45 | - | 7,800 | 0.997 |
| `path-2x16` | ucx-sleep-split-chunks | 1.29 (1.26 to 1.3) | 1.46 | - | 10,600 | 0.494 |
| `path-2x16` | zeromq-split-chunks-free | 1.12 (1.12 to 1.13) | 1.27 | - | 9,440 | 0.635 |
| `link-out-2x16` | landfall | 1.02 (1.01 to 1.02) | 1.68 | 1 | 754 | 0.714 |
| `link-out-2x16` | mpi-plain | 1.25 (1.25 to 1.26) | 2.07 | - | 10,600 | 0.987 |
| `link-out-2x16` | mpi-probe-chunks | 1.19 (1.19 to 1.2) | 1.97 | - | 2,460 | 0.996 |
| `link-out-2x16` | ucx-sleep-split-chunks | 1.01 (1.01 to 1.01) | 1.67 | - | 2,650 | 0.743 |
| `link-out-2x16` | zeromq-split-chunks | 1.02 (1.01 to 1.08) | 1.69 | - | 2,160 | 0.833 |
| `link-in-2x16` | landfall | 1.01 (1.01 to 1.02) | 1.86 | 1 | 737 | 0.647 |
| `link-in-2x16` | mpi-plain | 1.23 (1.23 to 1.23) | 2.25 | - | 13,100 | 0.991 |
| `link-in-2x16` | mpi-probe-chunks-free | 1.17 (1.17 to 1.17) | 2.14 | - | 2,590 | 0.995 |
| `link-in-2x16` | ucx-sleep-split-chunks-free | 1.01 (1.01 to 1.01) | 1.85 | - | 2,490 | 0.725 |
| `link-in-2x16` | zeromq-split-chunks-free | 1.01 (1.01 to 1.01) | 1.85 | - | 2,520 | 0.781 |
| `depth-2x16` | landfall | 1.08 (1.08 to 1.09) | 1.53 | 1 | 1,490 | 0.318 |
| `depth-2x16` | mpi-plain | 7.01 (6.62 to 7.07) | 9.95 | - | 4,360,000 | 1 |
| `depth-2x16` | mpi-probe-nap-chunks | 1.1 (1.1 to 1.1) | 1.56 | - | 5,440 | 0.794 |
| `depth-2x16` | ucx-sleep-split-chunks-free | 1.11 (1.11 to 1.12) | 1.58 | - | 11,400 | 0.907 |
| `depth-2x16` | zeromq-split-chunks | 1.17 (1.16 to 1.17) | 1.66 | - | 13,400 | 1.24 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

### On fresh graphs

`landfall bench graph --case CASE --seed 90210`, a seed that no tuning saw, on the first host. It ran in
turn with the peer set-up that was best above. Medians of three runs, as times the bound.

| | `seismic-8x4` | `seismic-2x16` | `compute-8x4` | `path-8x4` | `link-out-8x4` | `link-in-8x4` |
|---|---|---|---|---|---|---|
| Landfall | **1.20** | **1.14** | 1.16 | **1.24** | 1.04 | **1.07** |
| That peer | 1.37 | 1.37 | **1.14** | 1.25 | **1.02** | 1.10 |

The lead on the seismic graphs holds. That on `link-out-8x4` does not, and the ranges overlap on the
`path` and `link` graphs.

### On a second host

The same comparison and library on another machine of 32 AMD EPYC cores, with Linux 6.18 and the
set-ups that were tuned on the first. Medians of three runs, as times the bound. The machine's own
host delayed its cores during the seismic runs.

| Graph | `8x4`: Landfall | Best peer | Plain MPI | `2x16`: Landfall | Best peer | Plain MPI |
|---|---|---|---|---|---|---|
| `seismic` | **1.28** | 1.52 | 2.63 | **1.16** | 1.54 | 3.53 |
| `compute` | 1.19 | **1.18** | 1.40 | **1.07** | 1.11 | 1.22 |
| `path` | 1.31 | **1.24** | 1.67 | **1.24** | 1.27 | 1.88 |
| `link-out` | 1.04 | **1.02** | 1.27 | 1.07 | **1.02** | 1.33 |
| `link-in` | **1.05** | 1.16 | 1.23 | 1.05 | **1.02** | 1.29 |
| `depth` | **1.13** | 1.28 | 12.4 | **1.12** | 1.25 | 12.6 |

## Fine tasks

`bench/compare fine`: a stencil whose tasks each take two 4 KB inputs from other ranks, over
loopback. The figure is the shortest task with which half of the cores' time still goes to tasks.

| Task length at 50% efficiency, us | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `8x4` | 48.3 | 39 | 96.7 | 0.807 |
| `8x4-narrow` | 212 | 60.4 | 150 | 0.285 |
| `2x16` | 44 | 53.2 | 136 | 1.21 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) |
| --- | --- | --- |
| `8x4` | landfall | 48.3 (47.6 to 56.1) |
| `8x4` | mpi-plain | 96.7 (86 to 98) |
| `8x4` | mpi-probe | 41.1 (41 to 42.7) |
| `8x4` | ucx-spin | 39 (36.3 to 40.1) |
| `8x4` | zeromq-sleep-direct | 83.2 (82 to 87) |
| `8x4-narrow` | landfall | 212 (212 to 219) |
| `8x4-narrow` | mpi-plain | 150 (149 to 152) |
| `8x4-narrow` | mpi-probe | 72.7 (71.5 to 72.9) |
| `8x4-narrow` | ucx-spin-free | 60.4 (60.4 to 62.1) |
| `8x4-narrow` | zeromq-sleep-direct | 316 (300 to 324) |
| `2x16` | landfall | 44 (43.8 to 45.2) |
| `2x16` | mpi-plain | 136 (136 to 137) |
| `2x16` | mpi-probe-free | 70.6 (70 to 70.9) |
| `2x16` | ucx-spin-2 | 53.2 (49.4 to 59) |
| `2x16` | zeromq-sleep | 79.5 (76.2 to 81.5) |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Records under tiles

`bench/compare tiles`: 2,000 records a second while 256 MB tiles fill the receiver's link, with
50,000 receives posted. A case's name gives the senders and the link. In `busy` cases a worker
computes on every core, in the background class or, with `normal`, at default priority. In `64k`
and `1m`, 100 messages a second of that size take the records' place.

| Record p99, us | Landfall | best peer | best sleeping | plain MPI | advantage |
| --- | --- | --- | --- | --- | --- |
| `1x10g` | 150 | 29.9 | 63.9 | 429,000 | 0.199 |
| `8x10g` | 186 | 454 | 454 | 1,750,000 | 2.44 |
| `1x25g` | 117 | 46.1 | 83.2 | 181,000 | 0.395 |
| `8x25g` | 158 | 39.5 | 110 | 1,690,000 | 0.249 |
| `8x10g-busy` | 196 | 440 | 452 | 1,770,000 | 2.25 |
| `8x10g-busy-normal` | 378 | 424 | 3,480 | 1,760,000 | 1.12 |
| `8x10g-64k` | 586 | - | - | - | - |
| `8x10g-1m` | 3,090 | - | - | - | - |
| `8x10g-unpinned` | 222 | - | - | - | - |
| `8x10g-in-512` | 231 | - | - | - | - |
| `1x10g-busy` | 158 | - | - | - | - |
| `1x10g-busy-normal` | 3,220 | - | - | - | - |
| `8x25g-busy-normal` | 3,000 | - | - | - | - |
| `8x10g-in-512-one-tag` | 260 | - | - | - | - |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | p50 | p99.9 | Callback p99 | Idle link p99 | Gbit/s | Plain TCP Gbit/s | Receiver's progress cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1x10g` | landfall | 150 (144 to 188) | 71.6 | 575 | 186 | 70.6 | 9.86 | 9.92 | 0.231 |
| `1x10g` | mpi-plain | 429,000 (429,000 to 430,000) | 196,000 | 433,000 | 429,000 | - | 9.84 | - | 0.999 |
| `1x10g` | mpi-probe-one-chunk | 225 (222 to 228) | 114 | 239 | 262 | - | 9.86 | - | 1 |
| `1x10g` | ucx-spin-split-small-chunk | 29.9 (27.2 to 32.1) | 10.6 | 56.6 | 80.7 | - | 5.56 | - | 1.47 |
| `1x10g` | zeromq-sleep-split-bbr | 585 (540 to 595) | 162 | 788 | 608 | - | 9.71 | - | 0.556 |
| `1x10g` | ucx-sleep-split-small-chunk | 63.9 (49.3 to 77.7) | 39.6 | 109 | 101 | - | 6.29 | - | 0.5 |
| `8x10g` | landfall | 186 (168 to 200) | 79.6 | 249 | 225 | 105 | 9.87 | 9.91 | 0.283 |
| `8x10g` | mpi-plain | 1,750,000 (1,740,000 to 1,770,000) | 926,000 | 1,850,000 | 1,750,000 | - | 9.85 | - | 0.993 |
| `8x10g` | mpi-probe-one-chunk | 1,690 (1,690 to 1,700) | 1,530 | 1,720 | 1,730 | - | 9.86 | - | 1 |
| `8x10g` | ucx-sleep-split-small-chunk | 454 (439 to 457) | 357 | 515 | 495 | - | 9.79 | - | 0.749 |
| `8x10g` | zeromq-sleep-split | 3,520 (3,520 to 3,540) | 3,260 | 3,630 | 3,570 | - | 9.86 | - | 0.801 |
| `1x25g` | landfall | 117 (114 to 130) | 45.1 | 296 | 160 | 66.9 | 23.2 | 24.6 | 0.42 |
| `1x25g` | mpi-plain | 181,000 (180,000 to 184,000) | 92,200 | 185,000 | 181,000 | - | 22.9 | - | 1 |
| `1x25g` | mpi-probe-one-chunk | 108 (108 to 116) | 52.4 | 123 | 152 | - | 19.7 | - | 0.999 |
| `1x25g` | ucx-spin-split | 46.1 (45.1 to 51.5) | 11.2 | 67.8 | 96 | - | 23.7 | - | 1.6 |
| `1x25g` | zeromq-sleep-split-bbr | 201 (180 to 244) | 111 | 246 | 259 | - | 17.9 | - | 0.781 |
| `1x25g` | ucx-sleep-split-bbr | 83.2 (71.6 to 92.5) | 42.9 | 123 | 127 | - | 15.2 | - | 0.525 |
| `8x25g` | landfall | 158 (139 to 162) | 60.2 | 243 | 213 | 118 | 22.2 | 22.7 | 0.5 |
| `8x25g` | mpi-plain | 1,690,000 (1,460,000 to 1,760,000) | 790,000 | 1,780,000 | 1,720,000 | - | 18.6 | - | 0.942 |
| `8x25g` | mpi-probe-one-chunk | 1,240 (1,220 to 1,280) | 533 | 1,630 | 17,000 | - | 21.8 | - | 1 |
| `8x25g` | ucx-spin-split-small-chunk | 39.5 (36.8 to 45.9) | 14.6 | 79.1 | 3,240 | - | 16.6 | - | 1.98 |
| `8x25g` | zeromq-sleep-split-bbr | 481 (385 to 708) | 161 | 1,680 | 22,000 | - | 18 | - | 1.17 |
| `8x25g` | ucx-sleep-split-small-chunk | 110 (108 to 133) | 60.9 | 162 | 3,280 | - | 16.8 | - | 1.01 |
| `8x10g-busy` | landfall | 196 (186 to 197) | 82.3 | 306 | 532 | 182 | 9.87 | 9.93 | 0.255 |
| `8x10g-busy` | mpi-plain | 1,770,000 (1,740,000 to 1,800,000) | 942,000 | 1,810,000 | 1,770,000 | - | 9.86 | - | 0.992 |
| `8x10g-busy` | mpi-probe-one-chunk | 1,710 (1,710 to 1,720) | 1,550 | 1,750 | 2,100 | - | 9.86 | - | 0.999 |
| `8x10g-busy` | ucx-spin-split-small-chunk | 440 (426 to 442) | 363 | 485 | 840 | - | 9.7 | - | 1.81 |
| `8x10g-busy` | zeromq-sleep-split | 3,490 (3,480 to 3,510) | 3,200 | 5,080 | 3,780 | - | 9.87 | - | 0.743 |
| `8x10g-busy` | ucx-sleep-split-small-chunk | 452 (442 to 452) | 380 | 485 | 787 | - | 9.78 | - | 0.852 |
| `8x10g-busy-normal` | landfall | 378 (374 to 972) | 102 | 1,740 | 630 | 173 | 8.45 | 9.92 | 0.34 |
| `8x10g-busy-normal` | mpi-plain | 1,760,000 (1,740,000 to 1,790,000) | 924,000 | 1,820,000 | 1,760,000 | - | 9.85 | - | 0.99 |
| `8x10g-busy-normal` | mpi-probe-one-chunk | 1,710 (1,700 to 1,710) | 1,550 | 1,740 | 2,080 | - | 9.86 | - | 0.999 |
| `8x10g-busy-normal` | ucx-spin-split-small-chunk | 424 (422 to 428) | 270 | 465 | 815 | - | 5.83 | - | 1.45 |
| `8x10g-busy-normal` | zeromq-sleep-split | 9,720 (9,100 to 9,760) | 2,700 | 11,500 | 9,940 | - | 9.32 | - | 0.588 |
| `8x10g-busy-normal` | ucx-sleep-split | 3,480 (3,400 to 4,620) | 2,570 | 8,610 | 3,730 | - | 9.26 | - | 0.472 |
| `8x10g-64k` | landfall | 586 (573 to 598) | 332 | 626 | 633 | 423 | 9.88 | 9.92 | 0.211 |
| `8x10g-1m` | landfall | 3,090 (3,010 to 3,120) | 2,310 | 3,260 | 3,140 | 1,560 | 9.5 | 9.92 | 0.217 |
| `8x10g-unpinned` | landfall | 222 (215 to 222) | 78.1 | 346 | 6,730 | 119 | 9.86 | 9.92 | 0.29 |
| `8x10g-in-512` | landfall | 231 (231 to 236) | 69 | 425 | 6,870 | 107 | 9.86 | 9.9 | 0.268 |
| `1x10g-busy` | landfall | 158 (156 to 160) | 73.8 | 534 | 502 | 101 | 9.86 | 9.92 | 0.217 |
| `1x10g-busy-normal` | landfall | 3,220 (2,970 to 3,760) | 108 | 5,790 | 3,270 | 121 | 8.02 | 9.91 | 0.352 |
| `8x25g-busy-normal` | landfall | 3,000 (1,130 to 3,400) | 90.3 | 4,180 | 3,120 | 360 | 13.8 | 21.3 | 0.644 |
| `8x10g-in-512-one-tag` | landfall | 260 (250 to 291) | 77.7 | 475 | 13,900 | 278 | 9.2 | 9.8 | 0.446 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0; commit 074e6b6, 32 cores of AMD EPYC, Linux 7.3.0; commit 3126ef3, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Records by the number of receives posted

`bench/compare notice`: 2,000 records a second over loopback.

| Record p99, us | Landfall | best peer | best sleeping | plain MPI | advantage |
| --- | --- | --- | --- | --- | --- |
| `50k` | 69.5 | 13.9 | 64.8 | 412 | 0.2 |
| `0` | 69.7 | 13.4 | 95.3 | 13.4 | 0.193 |
| `500k` | 72.6 | 12.4 | 77.2 | 24,000 | 0.17 |
| `50k-unpinned` | 63.7 | - | - | - | - |
| `50k-in-512` | 86.3 | - | - | - | - |
| `50k-in-512-one-tag` | 149 | - | - | - | - |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | p50 | p99 from the call | Callback p99 | Receiver's cores |
| --- | --- | --- | --- | --- | --- | --- |
| `50k` | landfall | 69.5 (60.8 to 94.7) | 36 | 69.4 | 121 | 0.0941 |
| `50k` | mpi-plain | 412 (356 to 413) | 269 | 411 | 443 | 1.02 |
| `50k` | mpi-probe | 13.9 (12.2 to 14.3) | 8.92 | 13.8 | 52.2 | 1.02 |
| `50k` | ucx-spin | 15.7 (13.1 to 18.8) | 7.9 | 15.7 | 51.8 | 1.02 |
| `50k` | zeromq-sleep-direct | 157 (127 to 157) | 84.2 | 157 | 188 | 0.102 |
| `50k` | ucx-sleep-direct | 64.8 (60.7 to 96.7) | 36.2 | 64.8 | 120 | 0.0636 |
| `0` | landfall | 69.7 (63.7 to 81.8) | 39.4 | 69.6 | 104 | 0.0927 |
| `0` | mpi-plain | 13.4 (12.4 to 51.1) | 8.66 | 13.4 | 70.2 | 1.02 |
| `0` | ucx-spin | 34.6 (17.4 to 68.5) | 8.47 | 32 | 95.6 | 1.02 |
| `0` | zeromq-sleep-direct | 159 (156 to 173) | 99.4 | 159 | 194 | 0.113 |
| `0` | ucx-sleep-direct | 95.3 (74.8 to 95.7) | 42.4 | 95.3 | 128 | 0.072 |
| `500k` | landfall | 72.6 (69 to 79.8) | 36.6 | 72.6 | 114 | 0.0898 |
| `500k` | mpi-plain | 24,000 (18,400 to 25,400) | 15,600 | 24,000 | 24,100 | 0.966 |
| `500k` | mpi-probe | 12.4 (11.9 to 30.3) | 9.34 | 12.3 | 69.4 | 1.02 |
| `500k` | ucx-spin | 15.5 (14.1 to 20.1) | 8.32 | 15.4 | 59 | 1.02 |
| `500k` | zeromq-sleep-direct | 161 (155 to 168) | 97.6 | 159 | 187 | 0.114 |
| `500k` | ucx-sleep-direct | 77.2 (52.3 to 87.7) | 38.1 | 76.9 | 124 | 0.0669 |
| `50k-unpinned` | landfall | 63.7 (49.3 to 80.5) | 35.2 | 63.7 | 115 | 0.0877 |
| `50k-in-512` | landfall | 86.3 (68.7 to 99.3) | 36.5 | 83.4 | 128 | 0.0941 |
| `50k-in-512-one-tag` | landfall | 149 (114 to 150) | 52.2 | 139 | 201 | 0.12 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0; commit 3126ef3, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Message rate

`bench/compare rate`: 4 KB messages between two ranks over loopback, with 1,000 or 50,000 in flight.
Landfall checksums and confirms each one. The peers checksum none, and the best set-up need not
confirm.

| Messages a second | Landfall | best peer | best on one connection | plain MPI | advantage |
| --- | --- | --- | --- | --- | --- |
| `1k` | 924,000 | 1,330,000 | 358,000 | 175,000 | 0.697 |
| `50k` | 764,000 | 1,130,000 | 361,000 | 74,300 | 0.677 |
| `1k-8-threads` | 739,000 | 1,100,000 | 182,000 | 182,000 | 0.669 |
| `50k-8-threads` | 616,000 | 1,070,000 | 370,000 | 90,800 | 0.575 |
| `50k-in-512` | 730,000 | - | - | - | - |
| `500k` | 685,000 | - | - | - | - |
| `1k-ring` | 4,230,000 | - | - | - | - |
| `50k-ring` | 3,650,000 | - | - | - | - |
| `50k-in-512-one-tag` | 566,000 | - | - | - | - |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | CPU-us each |
| --- | --- | --- | --- |
| `1k` | landfall | 924,000 (915,000 to 985,000) | 3.07 |
| `1k` | mpi-plain | 175,000 (175,000 to 177,000) | 13.1 |
| `1k` | ucx-sleep-4 | 696,000 (680,000 to 697,000) | 10.8 |
| `1k` | zeromq-sleep-4 | 1,330,000 (1,160,000 to 1,440,000) | 8.09 |
| `1k` | zeromq-sleep | 358,000 (352,000 to 387,000) | 7.11 |
| `50k` | landfall | 764,000 (760,000 to 774,000) | 3.3 |
| `50k` | mpi-plain | 74,300 (70,200 to 108,000) | 27.6 |
| `50k` | mpi-probe | 154,000 (152,000 to 164,000) | 14.5 |
| `50k` | ucx-sleep-4 | 611,000 (610,000 to 629,000) | 11.6 |
| `50k` | zeromq-sleep-4 | 1,130,000 (1,120,000 to 1,390,000) | 9.53 |
| `50k` | zeromq-sleep | 361,000 (336,000 to 402,000) | 7.31 |
| `1k-8-threads` | landfall | 739,000 (714,000 to 820,000) | 12 |
| `1k-8-threads` | mpi-plain | 182,000 (163,000 to 192,000) | 24.4 |
| `1k-8-threads` | ucx-sleep-4 | 623,000 (619,000 to 662,000) | 19.1 |
| `1k-8-threads` | zeromq-sleep-4 | 1,100,000 (1,070,000 to 1,190,000) | 13.6 |
| `50k-8-threads` | landfall | 616,000 (573,000 to 713,000) | 9.52 |
| `50k-8-threads` | mpi-plain | 90,800 (75,300 to 92,200) | 27.3 |
| `50k-8-threads` | mpi-probe | 173,000 (166,000 to 178,000) | 24.7 |
| `50k-8-threads` | ucx-sleep-4 | 637,000 (592,000 to 640,000) | 18.1 |
| `50k-8-threads` | zeromq-sleep-4 | 1,070,000 (1,030,000 to 1,160,000) | 13.9 |
| `50k-8-threads` | zeromq-sleep | 370,000 (251,000 to 377,000) | 12.1 |
| `50k-in-512` | landfall | 730,000 (722,000 to 763,000) | 3.6 |
| `500k` | landfall | 685,000 (678,000 to 717,000) | 3.54 |
| `1k-ring` | landfall | 4,230,000 (3,790,000 to 4,380,000) | 2.62 |
| `50k-ring` | landfall | 3,650,000 (3,510,000 to 3,770,000) | 2.84 |
| `50k-in-512-one-tag` | landfall | 566,000 (523,000 to 603,000) | 4.82 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0; commit 3126ef3, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Bandwidth

`bench/compare bulk`: two ranks over loopback. `landfall bench bulk` runs every power of two from
4 KB to 256 MB.

| GB/s | Landfall | best peer | best on one thread | plain MPI | advantage |
| --- | --- | --- | --- | --- | --- |
| `64k` | 9.33 | 16.4 | 4.35 | 2.6 | 0.569 |
| `1m` | 12.5 | 19.9 | 5.63 | 5.63 | 0.629 |
| `4m` | 14.6 | 18.7 | 6.57 | 6.57 | 0.779 |
| `256m` | 16.4 | 18 | 6.14 | 6.14 | 0.914 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | CPU-s/GB |
| --- | --- | --- | --- |
| `64k` | landfall | 9.33 (8.04 to 9.33) | 0.73 |
| `64k` | mpi-plain | 2.6 (2.52 to 2.73) | 0.901 |
| `64k` | mpi-large-eager | 4.35 (3.8 to 4.65) | 0.668 |
| `64k` | ucx-spin-4 | 16.4 (12.9 to 17.8) | 0.603 |
| `64k` | zeromq-chunks-4 | 12.4 (11.7 to 13.7) | 1.08 |
| `1m` | landfall | 12.5 (11.7 to 15.8) | 0.41 |
| `1m` | mpi-plain | 5.63 (5.55 to 6.46) | 0.363 |
| `1m` | ucx-spin-4 | 19.9 (19.1 to 23.3) | 0.434 |
| `1m` | zeromq-chunks-4 | 17.4 (15.3 to 19.1) | 0.582 |
| `1m` | ucx-spin-large | 5.42 (5.32 to 5.44) | 0.389 |
| `4m` | landfall | 14.6 (12.2 to 15.2) | 0.359 |
| `4m` | mpi-plain | 6.57 (6.22 to 6.74) | 0.314 |
| `4m` | mpi-large-eager | 6.26 (5.99 to 6.63) | 0.327 |
| `4m` | ucx-spin-4 | 18.7 (17.1 to 22.4) | 0.436 |
| `4m` | zeromq-chunks-4 | 16.6 (15.1 to 16.7) | 0.592 |
| `256m` | landfall | 16.4 (14.9 to 16.8) | 0.294 |
| `256m` | mpi-plain | 6.14 (5.91 to 6.32) | 0.324 |
| `256m` | mpi-four-links | 6.06 (5.91 to 6.34) | 0.33 |
| `256m` | ucx-sleep-4 | 18 (17.8 to 18.2) | 0.378 |
| `256m` | zeromq-chunks-4 | 17.9 (16.8 to 18.9) | 0.508 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Early arrivals

`bench/compare early`: 50,000 messages, or 2 million of 64 bytes, are sent before any receive is
posted, and then all received.

| Receiver's growth, MiB | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `32k` | 18 | 10.6 | 1,800 | 0.587 |
| `1m` | 17.2 | - | - | - |
| `tiny` | 36 | 369 | 1,720 | 10.2 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | While waiting | Seconds to receive |
| --- | --- | --- | --- | --- |
| `32k` | landfall | 18 (18 to 18) | 17.1 | 0.267 |
| `32k` | mpi-plain | 1,800 (1,800 to 1,800) | 1,800 | 0.132 |
| `32k` | mpi-small-eager | 44.6 (44.6 to 44.6) | 43.1 | 0.726 |
| `32k` | ucx-sleep-rendezvous | 10.6 (10.5 to 10.6) | 9.19 | 0.553 |
| `32k` | zeromq-sleep | 1,570 (1,570 to 1,570) | 1,570 | 0.128 |
| `1m` | landfall | 17.2 (17.1 to 17.2) | 16.9 | 3.96 |
| `tiny` | landfall | 36 (34.2 to 37.2) | 32.2 | 2.32 |
| `tiny` | mpi-plain | 1,720 (1,720 to 1,720) | 1,720 | 1.05 |
| `tiny` | ucx-sleep-rendezvous | 369 (368 to 369) | 368 | 12.1 |
| `tiny` | zeromq-sleep | 680 (672 to 722) | 653 | 0.96 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Idle cost

`bench/compare idle`: 50,000 receives wait for silent peers. Only Landfall would notice one of
them stopping.

| Percent of a core | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `511-peers` | 0.242 | - | - | - |
| `7-peers` | 0.14 | 0.0034 | 100 | 0.024 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) |
| --- | --- | --- |
| `511-peers` | landfall | 0.242 (0.171 to 0.282) |
| `7-peers` | landfall | 0.14 (0.126 to 0.186) |
| `7-peers` | mpi-plain | 100 (100 to 100) |
| `7-peers` | mpi-probe-nap | 2.02 (2.01 to 2.04) |
| `7-peers` | ucx-sleep | 0.0034 (0.00284 to 0.00348) |
| `7-peers` | zeromq-sleep | 0.00346 (0.00343 to 0.0036) |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Start-up

`bench/compare start`: 1,000 ranks on one host join, post a receive from every other rank, pass a
barrier and leave. Open MPI is started by `mpirun`. UCX and ZeroMQ have no launcher to compare.

| Seconds from launch to exit | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `1000` | 1.33 | 36 | - | 27.1 |
| `1000-call-one` | 1.73 | - | - | - |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | Most sockets | Most MiB | Seconds to call one |
| --- | --- | --- | --- | --- | --- |
| `1000` | landfall | 1.33 (1.28 to 1.38) | 17 | 9.95 | - |
| `1000` | mpi-long-nap | 36 (34.7 to 43.7) | 12 | 30.9 | - |
| `1000-call-one` | landfall | 1.73 (1.7 to 1.74) | 17 | 9.95 | 0.18 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Failure

`bench/compare failure`: one of four senders is killed, stopped or cut off while tiles fill a
10 Gbit/s link. Of the peers only UCX takes part: by default `mpirun` ends the whole job when a rank
dies, and ZeroMQ has no pending operations to fail. UCX gets no figure, because it leaves a receive
pending for good. The present detector reports a stop or a cut
[after about 7.7 s](../docs/internals/failures.md#noticing-a-failure), later than 0.1.0 does here.

| Seconds to the last error | Landfall | best peer | plain MPI | advantage |
| --- | --- | --- | --- | --- |
| `kill` | 0.0447 | - | - | - |
| `stop` | 6.41 | - | - | - |
| `cut` | 6.44 | - | - | - |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | Last error seen | Left hanging | Record p99 before, us | After | Gbit/s before | Gbit/s after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill` | landfall | 0.0447 (0.0398 to 0.0518) | 0.0447 | 0 | 237 | 176 | 9.39 | 9.84 |
| `kill` | ucx-sleep-keepalive | none | 0.00973 | 1 | 6,160 | 3,510 | 9.57 | 9.84 |
| `stop` | landfall | 6.41 (6.41 to 6.5) | 6.41 | 0 | 251 | 169 | 9.39 | 9.84 |
| `cut` | landfall | 6.44 (6.42 to 6.44) | 6.44 | 0 | 262 | 178 | 9.31 | 9.85 |
| `cut` | ucx-sleep-keepalive | none | 6.79 | 1 | 6,350 | 3,470 | 9.57 | 9.85 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Ping-pong

`bench/compare pingpong`: half a round trip on idle loopback, through a worker or, with `no-pool`,
with callbacks on the messaging thread. A thread that spins has no wake-up to pay for.

| Half a round trip, us | Landfall | best peer | best sleeping | plain MPI | advantage |
| --- | --- | --- | --- | --- | --- |
| `4k` | 49.7 | 29.1 | 55.1 | 31.1 | 0.585 |
| `4k-no-pool` | 31.1 | 6.23 | 38.3 | 7.35 | 0.201 |

<details><summary>Every system's figures</summary>

| Case | Set-up | Median (range) | p99 | Cores |
| --- | --- | --- | --- | --- |
| `4k` | landfall | 49.7 (41 to 51.9) | 80.2 | 0.379 |
| `4k` | mpi-plain | 31.1 (29.8 to 34.2) | 40 | 1.18 |
| `4k` | ucx-spin | 29.1 (28.1 to 32.7) | 36.2 | 1.19 |
| `4k` | zeromq-sleep-direct | 112 (91.4 to 118) | 150 | 0.414 |
| `4k` | ucx-sleep-direct | 55.1 (54.6 to 59.4) | 81.6 | 0.394 |
| `4k-no-pool` | landfall | 31.1 (30.9 to 31.3) | 55.7 | 0.389 |
| `4k-no-pool` | mpi-plain | 7.35 (6.93 to 7.46) | 10.2 | 1 |
| `4k-no-pool` | ucx-spin | 6.23 (6.17 to 6.29) | 8.8 | 0.996 |
| `4k-no-pool` | zeromq-sleep-direct | 99.2 (95.6 to 125) | 147 | 0.404 |
| `4k-no-pool` | ucx-sleep-direct | 38.3 (32.4 to 39.1) | 58.8 | 0.427 |

Measured at commit 21b4d1e, 32 cores of AMD EPYC, Linux 7.3.0.

</details>

## Beside the peers on separate machines

Nine virtual machines of 4 cores, joined by tunnels with round trips of about 2 ms and heavy jitter, at
`649b6fc`. Medians and ranges of three alternating runs, with a clock error of 1 to 2 ms. Each peer
sleeps and has a connection of its own for records, but was not tuned for these machines. All runs of
a graph gave the same digest. [benchmarks.md](../docs/internals/benchmarks.md#on-separate-machines) has the set-up.

    graph --case CASE --cores 4 --workers 4
      UCX     --wait sleep --record-lane 64k
      ZeroMQ  --wait sleep --record-lane 64k --chunk 1m --cap 2
    tiles --senders 8 --link none --cores 0 --tile-bytes 64m
      UCX     --wait sleep --direct --record-lane 4k --chunk 128k --cap 1
      ZeroMQ  --wait sleep --direct --record-lane 4k --chunk 1m --cap 2

| Case | Figure | Landfall | UCX | ZeroMQ |
|---|---|---|---|---|
| `graph seismic-8x4` | Seconds | **3.85** (3.65 to 4.30) | 4.48 (4.31 to 4.85) | 4.91 (4.82 to 6.30) |
| | Record p99, ms | **15.5** | 21.5 | 22.3 |
| `graph path-8x4` | Seconds | 2.18 (2.15 to 2.46) | 2.90 (2.69 to 3.39) | **2.16** (2.11 to 2.20) |
| | Record p99, ms | **10.1** | 35.7 | 47.7 |
| `graph compute-8x4` | Seconds | 2.59 (2.55 to 2.72) | **2.52** (2.50 to 2.76) | 2.68 (2.67 to 2.79) |
| | Record p99, ms | 22.0 | **20.5** | 23.6 |
| `tiles`, 8 senders | Gbit/s (plain TCP: 7.8 to 8.2) | 6.82 (6.35 to 7.00) | **7.33** (6.61 to 7.45) | 6.79 (5.87 to 7.14) |
| | Record p99, ms | **9.6** (8.9 to 40.8) | 45 (40 to 51) | 83 (60 to 816) |

## Gain over the first working commit

`d575b9c` was the first commit to run a graph from start to finish. It and `e6b0106` were built with
`scripts/build release landfall_cli` and run in turn, three times each, on a virtual machine of 32
AMD EPYC cores that ran nothing else. The command is
`landfall bench SCENARIO --case CASE --baseline-seconds 0`. Cells give the median and the range, and
a gain below 1 is a loss. Both commits give the same digests. The graph figures include changes to
the runner, such as pinned workers, as well as to the library.

| Case | Figure | `d575b9c` | `e6b0106` | Gain |
|---|---|---|---|---|
| `graph seismic-8x4` | Times the bound | 1.77 (1.71 to 1.84) | 1.27 (1.26 to 1.29) | 1.40 |
| | Record p99, us | 860 (696 to 893) | 1,147 (1,147 to 1,327) | **0.75** |
| `graph compute-8x4` | Times the bound | 4.73 (4.34 to 5.92) | 1.21 (1.21 to 1.25) | 3.90 |
| | Record p99, us | 803 (512 to 836) | 1,229 (1,098 to 1,245) | **0.65** |
| `graph path-8x4` | Times the bound | 7.18 (5.43 to 7.38) | 1.29 (1.27 to 1.35) | 5.57 |
| | Record p99, us | 1,933 (1,524 to 1,950) | 1,982 (1,966 to 2,982) | **0.98** |
| `graph link-in-8x4` | Times the bound | 1.07 (1.06 to 1.08) | 1.05 (1.04 to 1.07) | 1.02, ranges overlap |
| | Record p99, us | 315 (240 to 373) | 573 (549 to 623) | **0.55** |
| `tiles 1x10g` | Record p99, us | 367 (344 to 411) | 266 (222 to 288) | 1.38 |
| | Goodput, Gbit/s | 9.47 (9.41 to 9.70) | 9.64 (9.57 to 9.65) | 1.02, ranges overlap |
| `tiles 8x10g` | Record p99, us | 349 (323 to 403) | 319 (238 to 433) | 1.09, ranges overlap |
| | Goodput, Gbit/s | 9.59 (8.63 to 9.73) | 9.64 (9.50 to 9.76) | 1.01, ranges overlap |
| `rate 1k` | Thousands a second | 412 (361 to 432) | 424 (324 to 431) | 1.03, ranges overlap |
| `bulk 64m` | GB/s | 3.98 (3.96 to 4.38) | 8.10 (6.75 to 9.27) | 2.04 |

The graphs finish sooner, but their records wait longer at the 99th percentile. A rank whose workers
have a backlog now handles records in groups, after a pause of up to 0.5 ms.

## Scale

### On separate machines

One rank on each virtual machine, of 2 cores and 8 GiB, with a hosts file and no shared file system.
Their network is tunnelled through those same cores, at 4 to 6 Gbit/s and 1 to 2 ms a round trip.
It varies between runs, and processors differ by up to twice. Each figure is from one run, at
`a169a63`.

The seismic graph has 78,125 tasks a rank, with blocks and work at full size. On each machine:

```sh
landfall generate seismic --ranks $N --tasks $((78125 * N)) --seed 1 |
  landfall prepare - parts --only $LANDFALL_RANK --ranks $N --cores 2 --no-simulate
landfall replay parts --workers 2 --cores 2 --json
```

| Machines | 8 | 64 | 512 |
|---|---|---|---|
| Tasks | 625,000 | 5 million | 40 million |
| Transfers | 1.2 million, 9.1 GB | 10 million, 73 GB | 80 million, 584 GB |
| Digest equals one process's | Yes | Yes | Yes |
| Generating and preparing, s | 0.6 | 3.1 | 31 (25 to 49) |
| `bench start`, from the last launch to the last exit, s | 0.2 | 0.6 | 1.9 |
| `replay`'s start-up, s | 2.6 | 3.1 | 4.6 |
| Run, s | 40.3 | 47.0 | 50.1 |
| Efficiency: the lower bound over the run | 28% | 24% | 23% |
| The same, against 8 machines | | 86% | 81% |
| Record wait, median and p99, ms | 0.9, 31 | 0.8, 27 | 0.9, 26 |
| Clock error, at most, ms | 2.6 | 4.2 | 8.2 |
| Most sockets on a rank | 18 | 31 | 33 |
| Most memory on a rank, with `--memory` at 1 GiB for blocks, MiB | 1,356 | 1,358 | 1,680 |
| Progress threads, mean and busiest rank, cores | 0.09, 0.12 | 0.09, 0.15 | 0.08, 0.16 |

The aim of keeping 90% of the 8-machine efficiency is missed. The bound leaves out the network, which
is what these runs wait for.

**A partition.** `bench_partition` has every rank wait on every other and swap 1 MiB blocks, within
its side and, for half of the ranks, across. Then a quarter of the machines is cut off. Times are from
the first sign of the cut, which took 1.7 s to reach all of 512 machines.

| Machines | Receives across the cut that failed | First and last error, s | Failures within a side |
|---|---|---|---|
| 64 | All 1,536 | 6.3, 7.4 | None |
| 512 | All 98,304 | 6.2, 9.1 | None |

**An incast.** `landfall bench tiles --case 511x10g --senders S`: 1 MiB tiles and 2,000 records a
second, to a rank with a machine of its own. In these runs the link was not kept 90% full. Later, with
512 senders on eight faster machines, three runs had 54, 83 and 105% of plain TCP's goodput.

| Senders | Goodput, Gbit/s | Of plain TCP | Record p99, loaded and idle, ms | Least served sender, of the mean |
|---|---|---|---|---|
| 8 | 3.6 | 73% | 30, 1.8 | 85% |
| 63 | 4.6 | 75% | 33, 2.1 | 96% |
| 511, on 64 machines | 2.3 | 59% | 27, 7.8 | 70% |

### On one host

32 cores that ran nothing else, at `21b4d1e`.

| Run | Result |
|---|---|
| `landfall replay` of 500,000 seismic tasks on 1,000 ranks, blocks at 5% | 4.7 s and the right digest, with at most 28 sockets and 36 MiB a rank |
| 1,000 ranks, 256 descriptors each, swap a record with every other (`ctest -L heavy`) | 11 s, with no healthy rank lost. With one rank stopped midway, every error came within 10 s |
| The same with 1 MiB blocks on 300 ranks | 14 s, and the same outcomes |
| An idle rank of 1,000 | Under 1 KB for each peer. [Start-up](#start-up) has its memory and sockets |
| 511 senders into a 10 Gbit/s link, three runs | 9.7 Gbit/s, and no sender 1% under the mean. Record p99 is 6.1 to 7.5 ms, which misses twice that of 8 senders. On the idle link it is 4.1 to 10 ms |

On 0.1.0, both all-to-alls lost healthy ranks when other work took most of the host.

### Inside a job of 512

The host's speed drifts, so these cases of `landfall bench` ran in turn, three times each.

| | Two ranks | `50k-in-512` | `50k-in-512-one-tag` |
|---|---|---|---|
| `rate`, thousands a second | 503 (490 to 520) | 529 (524 to 546) | 611 (591 to 672) |
| `notice`, unpinned, p99 in us | 138 (114 to 155) | 153 (130 to 232) | 137 (130 to 153) |

### Soak

`landfall chaos --soak --seed 77 --seconds 3600 --ranks 10 --messages 8000 --bytes 100000000`, on 6 cores,
at `b7f8fa6` with three small fixes, and so before the restart fix `e6b0106`. The hour had 56.8 million operations, 6,610 restarts and no
violation. The table follows rank 0, which is never restarted.

| Five minutes up to | 5 min | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Memory, MiB | 10.3 | 11.7 | 13.3 | 13.9 | 14.1 |
| Descriptors | 54 | 53 | 52 | 53 | 53 |
| A send's median and p99, us | 95, 631 | 88, 575 | 88, 609 | 99, 782 | 95, 661 |

Descriptors and latency are level. Memory is not quite: its growth slows, to 0.15 MiB in the last
quarter of an hour.
