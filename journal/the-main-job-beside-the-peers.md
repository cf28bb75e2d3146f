# The main job beside the peers

Unless stated, figures are seconds on quiet virtual machines of 32 EPYC cores with Linux 6.18. Every digest agreed.
[The switches and scripts](patches/graph-trials.patch) are kept.

## Where 5e89ab3 stood

Medians of three alternating runs. A sleeping peer follows one that polls.

| Case | 5e89ab3 | 78584e8 | Best peers |
|---|---|---|---|
| `seismic-8x4-long` (floor 5.44) | 6.18 | 6.04 | 6.80 mpi-probe-chunks, 7.27 ucx-sleep-split |
| `seismic-2x16-long` (floor 5.62) | 5.77 | 5.54 | 7.76 ucx-sleep-split |
| `cg-8x4` | 2.17 | 2.44 | 2.04 ucx-spin-eager, 2.39 ucx-sleep-eager |
| `cg-2x16` | 2.21 | 2.72 | 2.02, 2.82 |
| `multigrid-8x4` | 1.99 | 2.14 | 1.74, 2.01 |
| `halo-8x4` | 1.31 | 1.45 | 1.40, 1.41 |
| `sweep-8x4` | 1.34 | 1.41 | 1.42, 1.48 |
| `compute-8x4` | 1.88 | 1.85 | 1.80 ucx-sleep-split |
| `path-8x4` | 1.60 | 1.60 | 1.88 ucx-sleep-split-pin |
| `tiled-cholesky-8x4` | 1.39 | 1.37 | 1.31 ucx-sleep-split-pin |
| `multifrontal-8x4` | 1.02 | 1.01 | 0.93 ucx-sleep-split-pin |
| `link-out-8x4` | 1.92 | 1.93 | 1.74 ucx-sleep-split-chunks |

So the headline lost 0.54 of what the best peer lost, and took 1.14 times its floor. Both seismic rows were still behind 78584e8,
which reserved no cores. `bench/gate --peers` now takes such figures.

## Where the hub's time goes

The hub of `seismic-8x4-long` is bound by its four cores. CPU-ms in one scheduler trace at 0148919, which slowed the run to 6.35 s.
Its 25,400 are 3,600 more than the floor's, and 1.08 times the floor would allow 1,700 more.

| Part | CPU-ms | Count |
|---|---|---|
| The tasks' work | 18,880 | |
| The rest on workers: the runner, posts, callbacks, ticks and being pre-empted | 1,600 | 24,000 pre-emptions |
| Posters read their CPU clocks | 240 | 100,000 |
| The control thread's `sendmsg` and `recvmsg`, 650 of it in the emulated link and the other end's TCP | 1,490 | 28,000 and 24,000 |
| Its own code, sleeping and the rest | 1,150 | 3,600 pauses, of 750 us on average |
| The movers' `recvmsg` | 610 | 9,300 |
| Their `sendmsg`, mostly grants. Soft interrupts are 460 of these two rows | 470 | 9,100 |
| Their checksums, sleeping and the rest | 550 | 25,000 sleeps |
| Idle | 340 | |

Page faults are nothing: 2,400 in the whole job. The floor's hub pays less for each write, since its peers never sleep on a socket.

**The movers sleep 25,000 times in 9,900 calls of `epoll_wait`.** So most wake-ups find nothing, and each takes a core from a worker.
The clamp is the cause: in small runs on a busy host, they slept 783 and 1,073 times in about 620 calls with it, and 571 and 598 times in about 710
without. My reading is that TCP wakes a reader below its low-water mark when the window closes.

## What each change gains

At 0148919. These are single runs, or two, and the same set-up moved by 3%. So on `seismic-8x4` (floor 2.06) only the bold rows are certain.

| With pinned workers | `seismic-8x4` | `compute-8x4` | `tiled-cholesky-8x4` | `link-out-8x4` |
|---|---|---|---|---|
| No change | 2.33, 2.38, 2.34 | 1.87 | 1.37 | 1.91 |
| Posters never read their CPU clocks | **2.46**, and p99 4.3 ms for 2.6 | | | |
| They do not during a pause (kept) | 2.34, 2.31 | | | |
| Workers take the turns between tasks, and the control thread sleeps on | 2.39, 2.33 | | | |
| Longer pauses for short backlogs | 2.32, 2.33 | | | |
| Pauses of up to 2 ms, beyond the promise | 2.35 | | | |
| No samples of the threads' waits | 2.32 | | | |
| One mover, not three | 2.32, 2.30 | 1.83 | 1.36 | |
| Chunks of 2 MiB in a window of 5 ms | 2.38, 2.28 | 1.80 | 1.38 | |
| Senders' sockets hold whole chunks | 2.30, 2.31 | | | 1.81 |
| That, and no clamp on the receiver's window | 2.31, 2.30 | 1.83 | 1.37 | 1.79 |
| Three times as much in a sender's socket | | | | 1.91 |
| A wire limit that is 120 us longer | | | | 1.89 |
| No hand-offs | | 1.87 | 1.38 | |

The kept change took the hub's clock readings from 18,470 to 2,904 in a smaller run. My guess had been that turns on workers would save
the switches. They save two of them for each turn, but setting the timer again from another core costs about as much. That is the third such attempt.

## Two workers on one core

The peers led on `multifrontal` and `tiled-cholesky` with pinned workers, and much of their lead was that. The kernel wakes a worker behind another one,
and leaves a core idle. Three cures, in single runs:

| | As it was | Pinned | Pinned only while asleep | **Moves when it finds another** |
|---|---|---|---|---|
| `seismic-8x4` | 2.27, 2.34 | 2.33, 2.38, 2.34 | 2.37, 2.38 | 2.35, 2.31 |
| `seismic-2x16` | 1.61 | 1.61 | 1.64 | 1.58 |
| `cg-8x4` | 2.12 | 2.04 | 2.07 | 2.08 |
| `cg-2x16` | 2.17 | 1.88 | 1.92 | 1.93 |
| `multigrid-8x4` | 1.92 | 1.93 | 1.96 | 1.94 |
| `halo-8x4` | 1.26 | 1.22 | 1.23 | 1.22 |
| `multifrontal-8x4` | 1.00 | 0.94 | 0.95 | 0.96 |
| `tiled-cholesky-8x4` | 1.41 | 1.37 | 1.40 | 1.39 |
| `compute-8x4` | 1.88 | 1.87 | 1.89 | 1.88 |
| `path-8x4` | 1.62 | 1.58 | 1.57 | 1.56 |
| `record-chain` | 0.94 | 1.13 | 1.32 | 0.90 |

I expected the last to fail, since a worker that waits behind another cannot notice. It has most of pinning's gain and costs a chain nothing, so the runner has it, for
the peers too. With pinned workers the polling UCX took 1.98 on `cg-8x4` and 1.70 on `multigrid-8x4`, and the sleeping one 2.18 and 2.03. The peers were not timed with the kept cure.
[A later rule](solvers-bursts.md) replaced it: workers pin themselves while several compute.

## Fresh graphs

Six new shapes with hot ranks and blocks of up to 8 MB, on 8 ranks of 4 cores. Nothing was tuned on the last three. Single runs at 0148919:

| | Shared memory | Landfall | Pinned | Moving workers | Pinned, deep sockets, no clamp | ucx-sleep-split-pin | ucx-spin-eager |
|---|---|---|---|---|---|---|---|
| Adaptive mesh | 1.36 | 1.96 | 1.88 | 1.91 | 1.85 | 1.90 | 1.90 |
| Shuffle with hot keys | 0.97 | 1.50 | 1.49 | 1.54 | 1.42 | 1.54 | 1.70 |
| Tree code | 1.41 | 1.46 | 1.44 | 1.43 | 1.44 | 1.43 | 1.88 |
| Parameter server | 1.21 | 1.59 | 1.61 | | | 1.57 | |
| Particles | 1.17 | 1.24 | 1.21 | | | 1.29 | |
| Sparse LU | 1.45 | 1.47 | 1.47 | | | 1.45 | |

So with pinned workers Landfall is level with the best of those peers on five, and has under half of its loss only on the one whose blocks are small.

## The shipped queues, and `malloc`

The runner's tasks were submitted to each queue as plain jobs, so in `ThreadPool` a callback waits behind them. `seismic-8x4`:

| The runner's own | `ThreadPool` | oneTBB, enqueued | oneTBB, spawned | Its own, with `malloc` | mpi-probe-chunks |
|---|---|---|---|---|---|
| 2.27, 2.34 | 2.43, 2.45 | 2.44, 2.49 | 2.49 | 2.91 | 2.63 |

The shipped queues stay ahead of the peer, but lose 0.7 of its loss and not 0.4. With `malloc`, large blocks are fresh pages. In a small run on a busy host that made 183,000 page faults
in place of 500, mostly on the movers, and UCX took 174,000. No peer was timed with it at full size.

## What to try next

1. **Deep sockets for a sender with several receivers.** `link-out` always has about 90 tiles open, and its link still runs dry. It took 1.01 times
   its bound in 0.1.0, and 1.13 now. Time that sender's records and urgent tiles too, which is what the shallow socket is for.
2. **The movers' empty wake-ups:** keep the clamp a packet above what the sender can have in flight.
3. **Small blocks behind tiles.** In the shuffle, blocks of 8 to 32 KiB took 12 ms at the median, against 1 ms on UCX, and were 258 ms of the critical path.
   Probably a sender that has outrun its share has them pulled, behind larger blocks.
4. **`Seating` in `ThreadPool`.** It was left out because its effect on short jobs is unmeasured.
5. **Fewer movers while the rank's cores are full.** One was 1 to 2% faster than three.
