# Tiles between machines

**The question:** why do graphs with tiles [trail UCX on separate machines](where-the-time-goes-after-0.6.md#eight-machines), when they lead on one host?

**For `tiled-cholesky-8x4`, most of the gap is what a pull costs in packets and CPU, and little of it is the window.** Pushing every tile wins back two thirds, but
records then wait 2.5 times as long in `path-8x4`. So nothing was shipped. The cause in `seismic-8x4` was not found.

**Method.** Eight virtual machines with 4 cores and 4 workers each, though rank 0's has 8 cores. The least round trip is 1.3 to 2 ms, and tunnels carry the packets on those same cores,
so a packet costs far more than on a real network. Each series alternated its set-ups, in one build of 573e922b with [trial switches](patches/tiles-between-machines-switches.patch).
Figures are medians, and the digests of the graphs agreed. UCX ran with `--wait sleep --record-lane 64k`, Reno and segments of 256 KB. Packets are rank 0's, both ways.

## The step at 256 KiB

The graph moves 3,004 blocks, and has no records. Only their size differs here, in four rounds, and five for the last row. Each cell has Landfall and then UCX.

| `--block-bytes` | Seconds | Packets, thousands | CPU of all progress threads, s |
|---|---|---|---|
| 32k | 1.38; 1.35 | 2.8; 2.1 | 0.44; 0.29 |
| 250k, which needs no grant | 1.60; 1.53 | 6.1; 5.4 | 0.81; 0.91 |
| **270k, which is pulled** | **1.79;** 1.57 | **9.4;** 5.9 | **2.09;** 0.99 |
| 512 KiB, the usual | 2.13; 1.87 | 14.1; 9.7 | 3.40; 1.57 |

So a pull adds about 4 packets and 0.4 ms of Landfall's CPU, beside the tunnels'. It needs a grant and a receipt on a second connection, and movers must wake at both ends.
Hardly any tile goes as a head: rank 0 had 204 MB pulled from it, and 87 MB with the heads' guards off.

The cores are full, so the tasks pay. Over 32 workers, they were pre-empted for 19.6 s against UCX's 14.1, idle for 12.3 against 9.6, and in overhead for 3.1 against 2.4.
CPU is not all of it. With 2 workers on each machine, the gap was still 0.2 s in two noisy series (2.91 against 2.70, and 2.90 against 2.67). The pull's round trip was not timed apart from its CPU.

## Each suspect

| `tiled-cholesky-8x4` | Switches, each with `LAB_` | Rounds | Seconds | Unchanged, in that series | UCX |
|---|---|---|---|---|---|
| A fixed window of 32 MiB at both ends | `WIN=32` | 4 | 2.07 | 2.10 | 1.87 |
| Chunks of up to 512 KiB before more flows | `LEAST=512` | 4 | 2.10 | 2.10 | 1.87 |
| That, and no clamp | `NOCLAMP=1` | 4 | 2.06 | 2.10 | 1.87 |
| Whole tiles as chunks, no clamp, one stream | `CHUNK=512 NOCLAMP=1 ONE=1 FLOW=1` | 3, twice | 2.06; 2.11 | 2.24; 2.14 | 1.88; 1.90 |
| That, and no short time slices; or no late waking | `NOSLICE=1`; `NOLOWAT=1` | 3 | 2.08; 2.08 | 2.14 | 1.90 |
| That, and one mover | | 3 | 2.01 | 2.14 | 1.90 |
| Larger chunks, and heads are always invited | `LEAST=512 PUSH=1` | 4 | 2.11 | 2.10 | 1.87 |
| That, and heads may go beside a more urgent tile | `PUSH=3` | 4 | 2.05 | 2.10 | 1.87 |
| That, with no bound on their number or time, but one for each peer | `PUSH=31` | 4 | 1.97 | 2.10 | 1.87 |
| Larger chunks, and heads go to a rank with many tasks waiting | `LEAST=512 SPARE=1` | 5 | 2.07 | 2.13 | 1.87 |
| **On a long path, every tile of up to 1 MiB is pushed, one after another** | `SPARE=3` | 5 | **1.94** | 2.16 | 1.84 |

Runs of one set-up mostly lie within 0.1 s, so differences of 0.05 mean little. Never changing to BBR, pinned workers and workers of the normal class showed no clear gain either, in two or three rounds.

**The wrong guess** was that [a sender starves under jitter](a-fast-rank-among-slow-peers.md#tiles-on-paths-with-jitter-measured-and-not-mended), as it does in the model. Rank 0's windows averaged 1.4 to 5 MB.
They do cut a tile into two or three chunks, but a chunk took about 10 ms from issue to arrival whether the window was that or 32 MiB.

## What pushing costs

| The runs in order | Unchanged | Every tile of up to 1 MiB is pushed | UCX |
|---|---|---|---|
| `tiled-cholesky-8x4`, s | 2.17 2.16 2.09 2.19 2.09 | 1.96 1.94 1.99 1.89 1.91 | 1.84 1.92 1.84 1.81 1.82 |
| `path-8x4`, s | 3.29 3.13 3.29 | 2.70 2.92 3.02 | 3.56 3.58 3.59 |
| **Its records' p99, and the slowest in each run, ms** | 40; 68 41 57 | **102; 136 291 157** | 30; 67 74 81 |
| `seismic-8x4`, s | 4.58 4.38 4.44 | 4.29 4.38 4.27 | 3.75 4.08 3.87 |
| Its records' p99, and the slowest | 9; 118 25 32 | 9; 28 116 107 | 9; 32 40 28 |
| `incast-7`, s | 2.44 2.52 2.57 | 2.58 2.77 2.40 | |
| `halo-8x4`, 100 steps, s | 0.89 0.67 0.67 | 1.02 0.67 0.64 | |
| `cg-8x4`, 100 steps, s | 1.74 2.07 1.03 | 1.71 1.13 0.90 | |
| `tiles` of 64 MB, Gbit/s; record p99, ms | 4.65 4.78 4.51; 10 | 4.57 4.80 4.33; 8 | |

The trial is a bound, and no design. Its heads share the records' connection, ignore the receiver's invitation and the order between peers, and have no limit in an incast.
It met no fault test. The guarded forms in the table above gained 3% or less, which is too near the noise to change the rules for.

## The seismic graph

Its gap comes and goes. In three series it took 4.31 s against UCX's 4.23, then 4.44 against 3.87, and then 4.92 against 5.36 while both ranged from 3.7 to about 8.
A window of 32 MiB gave 4.30 in the first. With no clamp either, it was slower in four of the last six rounds. One stream with no probes was slower in five.
The hub used 0.7 to 0.9 s more CPU outside the kernel than under UCX in each series, which was not traced.

## What to try next

Keep the pull's order and its separate connection, and drop its packets. On a long path, a receiver could grant a sender its next small tile in advance, so that
the tile follows its announcement on the bulk connection. And a last chunk's receipt could go with the confirmation. Neither was built.
