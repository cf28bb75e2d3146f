# Giving an urgent block the link

## The problem

Graphs whose critical path runs through blocks lose more than half of what the best peer does. Every chunk's grant, admission, write and arrival was logged, and laid
along the critical path. Figures are from quiet virtual machines of 32 EPYC cores with Linux 6.18. [The switches and scripts](patches/tile-order-trials.patch) are kept,
with four fresh shapes. `pipeline` was used for tuning. `through`, `duplex` and `tree` were not.

| Milliseconds on the path, at 00bbf9f0 | Pulled hops | At the link's rate | Until matched | Until granted, and the grant is read | Until admitted | Until the last chunk is read | Less urgent chunks on the same links meanwhile |
|---|---|---|---|---|---|---|---|
| `path-8x4` | 126 | 84 | 41 | 52 | 18 | 233 | 98 |
| `pipeline` | 110 | 217 | 31 | 29 | 5 | 347 | 61 |

So an urgent block had a third to two thirds of the link. Heads, which keep no order, took a part that the last column does not show.

## Each change by itself

Balanced designs of 24 runs. A cell is what the switch adds to the time, in per cent.

| Switch | `path` | `pipeline` | `link-out` | |
|---|---|---|---|---|
| Standard error | 0.7 | 0.9 | 1.5 | |
| No head beside a more urgent tile | **-1.3** | **-1.7** | -0.1 | Kept |
| The socket that passes another receiver's is deep | **-1.6** | **-1.4** | +0.2 | Kept |
| One mover | -1.7 | -1.0 | +1.1 | One for each direction shipped briefly, and cost `link-out` 1.6% |
| Chunks yield to a more urgent head | -0.2 | +0.4 | | |
| The receiver gives the most urgent sender most of the wire limit and the window | +0.4 | +0.2 | | |
| An outranked deep socket is paced at an eighth of the rate | +1.7 | -0.1 | +3.0 | |
| Trials end with each burst; there are none | -0.9; -0.4 | +0.1; -0.1 | ; -1.0 | |
| No heads; heads beside two rivals too | -0.4; +0.2 | +1.8; -2.2 | | The second delays records under streams of blocks |

**The modelled switch misled me.** There, the receiver's share and the pacing cut the delay of an urgent megabyte among routine tiles from 1.3 to 3.2 ms down to 0.4 to 0.9. On real sockets the share
gained nothing, even on `through`, which was written for it, and the pacing lost. The model's threads are never late. Real ones often are, and a link that is kept for them idles.

## The result

| Seconds, alternating | Floor or ideal links | 00bbf9f0 | Now | UCX in ordered pieces | Share of its loss |
|---|---|---|---|---|---|
| `path-8x4` | 1.21 | 1.58, 1.61, 1.61 | 1.52, 1.54, 1.55 | 1.65, 1.67 (another host) | 0.88, now 0.74 |
| `pipeline` | 0.73 | 0.97, 0.97, 0.99 | 0.92, 0.92, 0.93 | 0.85, 0.85, 0.87 | 2.0, now 1.6 |
| `through` | 0.65 | 1.05, 1.05, 1.06 | 0.99, 1.01, 1.02 | 1.06, 1.09, 1.11 | 0.92, now 0.83 |
| `duplex` | 1.21 | 1.51, 1.52 | 1.50, 1.53 | 1.91, 1.96 | 0.42 |
| `tree` | 0.33 | 0.41, 0.42, 0.42 | 0.40, 0.41, 0.42 | 0.39, 0.40, 0.40 | 1.3, now 1.1 |
| `link-out-2x16` | 1.65 | 2.08, 2.10 | 1.76, 1.78 | 1.74 (an earlier host) | |
| `link-out-8x4` | 1.70 | 1.88, 1.88 | 1.87, 1.91 | 1.75, 1.76 | 3.6 |

`seismic-8x4`, `tiled-cholesky`, `multifrontal`, `incast-7`, `ranked-fan-out` and `transpose-32` are level, in two runs each.
So are `tiles` at 10 and 25 Gbit/s. **`popular-tiles` lost 3 to 5%** on two hosts, and `ranked-fan-out-flows` took 0.73 and 0.84 against 0.71 and 0.76. No graph here reaches the target but `duplex`, which did before.

That column was taken before two last changes, which a further design judged. Cells are per cent of the time, with the standard error in the heading.

| Switch | `link-out` (0.7) | `popular-tiles` (1.5) | `ranked-fan-out` (0.9) | `-flows` (3) | |
|---|---|---|---|---|---|
| No yielding once the queue is long | **-2.9** | -2.2 | -0.3 | -4.4 | Kept, where several receivers wait |
| Peers are dealt among all movers, and not half | **-1.6** | -0.4 | -0.7 | +2.8 | Kept. It cost `tree` 3% and `path` 1%, in three runs |
| Receivers of a long queue grant 4 ms ahead | -0.2 | +0.5 | +0.9 | +0.9 | |
| The routine sockets of a long queue hold more | -0.3 | -2.0 | +0.3 | +0.2 | |
| The passing socket is not deep | | -2.1 | | +3.1 | |

The first was timed without its condition. That was added since one routine tile and recurring urgent blocks also count as a long queue, and there the model needs the yielding. **The two were not timed together as shipped.**

## What stands between

- **`path-8x4`** loses 0.12 s to tasks that are stretched by other threads on their cores, which any transport pays. An idle hop that is pulled costs 0.3 to 0.5 ms beyond the link's time, in four wake-ups.
  Those two alone are 0.17 s, and the target allows 0.22.
- **`link-out-8x4`** has 600 MB waiting throughout, and no gap in the graph. The hub sends 8.3 to 9.1 Gbit/s, and UCX 9.6. A link fed from the hub's logged writes would idle for 0.25 s, in 3,000 gaps that average 80 us.
  The writes themselves last 2.1 s in all, since the emulated link runs inside them: 0.1 to 0.75 ms for 512 KiB. When the urgent receiver is a millisecond late, its three chunks are used up, and the others' sockets hold 61 KiB each.
  Deep sockets for all, no clamp, a longer window and two receivers at a time each gained nothing, and together lost. So about 1.85 s is to be expected now, which is still three times UCX's loss.
- **`pipeline`** sends each block to one urgent receiver and three routine ones. UCX has no grant to wait for, and writes in order from one thread. Pushing beside rivals would gain 2% of the 8 that are missing.

## Two changes that waited for a quiet host

| Three alternating runs | With | Without | Verdict |
|---|---|---|---|
| [Finer chunks](patches/finer-multicast-chunks.patch) for a multicast of 4 MiB to seven ranks at 10 Gbit/s, over one transfer | 3.74 to 3.98 | 3.29 to 3.53 | They stay out |
| The same, of 8 MiB | 3.25 to 3.41 | 2.82 to 2.95 | |
| [The runner's](ready-queues.md#the-graph-runner) gathered events, combining lock and tasks chosen ahead: 400,000 tasks of 35 us on one rank of 24 cores, s | 0.73 to 0.77 | 1.05 to 1.10 | They stay |
