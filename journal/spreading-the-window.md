# Spreading the window

The window left a third of the link idle under an incast, served one receiver at a time however slow its path,
never grew on short bursts, and took twice the bound on an all-to-all. The aim was one model with less code.
**The first three are mended, the all-to-all is closer, and there is more code:** about 960 lines against 730.

Figures marked *quiet* are medians of three runs on a quiet 32-core host. The rest are one or two runs with all
ranks on five shared cores, or come from the modelled switch in `tests/unit/bulk_star.cpp`. Compare within a table.

## First design: one feedback loop

[patches/overcommit-loop.patch](patches/overcommit-loop.patch), on 841dfd2, has one number, the overcommit. It rises
while less than the link's rate arrives and falls otherwise, and it sets peers, headroom and yielding together.
The link's rate is what arrives at the most overcommit.

| | Before | The loop | Its overcommit held at 1 | At 16 |
|---|---|---|---|---|
| `incast`, 7 senders, s | 1.76 | 1.27 | | |
| Urgent 4 MB tiles beside routine ones, times the bound | 1.33 | 1.91 | 1.26 | 2.61 |
| Record p99 under 256 MB tiles, us | 210 | 1,419 | 171 | 1,554 |
| Repeated all-to-all of 8 ranks, times the bound | 1.58 | 1.60 | 1.65 | 1.73 |

It needs the link's rate to within a few percent. Samples were 10% apart, an estimate that rises faster than it
falls crept to 10.45 Gbit/s on a link of 10, and the loop then went wide on a full link. Going wide is the expensive
mistake. A trial compares two rates measured the same way, so it has no such bias.

## Second design, kept: a separate signal for each cause

- **Bytes, not peers.** With no limit on peers, the p99 under 200 KB tiles doubled (quiet: 366 to 715 us). An idle
  peer keeps the TCP window that it was last told, so each that starts sends a whole wire limit at once. Those opening
  bytes now have a budget. At 12, 3 and 2 wire limits the p99 was 786, 453 and 281 us, at 9.6, 9.2 and 9.1 Gbit/s.
  In five later runs, three gave 477 to 782 us and two gave 263 to 278, with 3% less goodput. Two is kept, for the limit
  of 500 us. Rounds of 2 MiB keep small blocks from few senders at a time, so `incast` does not pay for it.
- **A sample for each chunk.** Over a fixed period, the chunks of 8 flows end together and a sample is off by half a
  window. Measured from a chunk's grant to its arrival, a flow of 1 Gbit/s reads 0.99, and eight read 7.7.
- **Trials for paths and flows,** one at a time, since together each took credit for the other's gain. In an
  all-to-all a further flow only takes from the neighbours, and the trials became a race. They stop there.
- **Rivals.** Each end says how many others it serves, so an all-to-all spreads at once, and an incast never does.

A chain of 1 MB blocks on a 2 ms path went from 1.05 to 0.48 s. Reading most of the last chunk early took one on a
short path from 0.515 to 0.48 s.

## All-to-all

Traces of every chunk showed three causes. A receiver granted its whole window to a sender that was busy elsewhere.
Fewest-bytes-left made the two ends disagree about what came next. And a receiver that fell behind measured a low
rate, shrank its window and stayed behind, at 14% of its link.

| 12 ranks at 700 Mbit/s, three rounds | Times the bound |
|---|---|
| Before | 1.63 to 1.74 |
| Everyone shares, with no limits at all | 1.51 to 1.71 |
| Everyone shares, with short queues | 1.39 to 1.41 |
| One at a time, by rank distance | 1.49 to 1.66 |
| The same, paced by the kernel at the known rate | 1.47 to 1.57 |
| All pairs in step, 64 KiB at a time | 1.29 to 1.36, at twice the CPU |
| By rank distance, five at a time (**kept**) | 1.36 to 1.66 |
| Sleeping UCX | 1.04 to 1.14 |

The modelled switch gives 1.15 for the kept design, and the gap to the real one is not explained. Nineteen settings of
the two socket limits and of weights for laggards all fell between 1.32 and 1.65. Real traces show most links at 90%
while one or two stay near 50% for a round, and the round ends with them. UCX keeps up to 4 MB queued at every port, so its
links never wait for an acknowledgement. Records would wait in that queue too.

## Where it ended

Quiet, before (96eb995) and after (93b18d6). The two were taken on different hosts of one kind, and other changes lie between them.

| Seconds, unless stated | Before | After | Bound |
|---|---|---|---|
| `incast`, 7 senders | 1.96 to 2.06 | 1.37 to 1.40 | 1.22 |
| `incast`, 31 senders | 2.38 to 2.98 | 1.54 to 1.70 | 1.22 |
| `busy-sink` | 3.94 to 4.66 | 2.99 to 3.16 | 2.14 |
| `ranked-fan-out`, paths capped | 2.08 to 2.18 | 0.76 to 0.83 | 0.64 measured without caps |
| `ranked-fan-out`, flows capped | 2.04 to 2.40 | 0.72 to 0.77 | The same |
| `transpose`, 32 ranks | 0.49 to 0.53 | 0.38 to 0.39 | 0.26 |
| Five such rounds | 2.19 to 2.25 | 1.89 to 1.97 | 1.30 |
| 200 KB tiles: record p99, us; Gbit/s | 302 to 400; 8.6 to 9.3 | 246 to 277; 7.9 to 8.4 | |
| 256 MB tiles: record p99, us | 264 to 404 | 274 to 692 | |

`incast` stays under 95% of the link. With 31 senders on shared cores it reaches 95% at 5 Gbit/s and 75% at 10, with the
receiver's progress threads at 0.87 of a core, so CPU seems to be what limits it.

## Wrong guesses

- **That acknowledgements queued behind data cost the all-to-all its rate.** A ring, which has that and no
  collisions, takes 1.09 times the bound.
- **That the page check was worth skipping** for chunks from 32 KiB. It costs half as much as the copy, but the time
  of `incast` did not change. Sleeping through several small chunks did help: 1.08 cores became 0.88.
- **That bolder trials would speed up a fan-out under flow caps.** Each receiver in turn spent 110 ms finding the number
  of flows. Steps of four gained nothing, and neither did a wider window at the sender. Passing the number on took it from
  0.85 to 1.05 s down to 0.73 to 0.78.
- **That a very slow link could run trials too.** Other traffic misled one, undoing it took seconds, and an urgent tile ended
  last in 4 runs of 45. With one peer at a time there, none of 90 did.

## Older kernels, by reading

- From 5.15 to 6.6, setting `TCP_WINDOW_CLAMP` while the window is closed keeps it closed. It is now set only while the
  buffer is under half full. Before 5.15 it does not shrink an open window, so records may queue for longer.
- With the old `wmem_max`, `SO_SNDBUF` holds a stream at 416 KB. It is set only on paths of up to 100 us, where that is
  33 Gbit/s a flow, and trials add flows.

## Not built

Several interfaces. A member would need a list of addresses, and a bulk dial an index into it. The flow trial and the
choice of the least loaded stream would then stripe over them unchanged.
