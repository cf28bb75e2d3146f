# Counting flows

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

On `link-out`, one hub sends tiles to the others. A prototype with one connection to each peer took
1.7 s where Landfall took 2.1 to 2.4.

Figures are from virtual machines of 8 cores, with 4 ranks of 2 on links shaped to 10 Gbit/s, in two or
three alternating runs. Machines differ, so compare within a row or a table.

## Wrong guesses

The hub's mover wakes for every 100 KB, since its send buffer is held to the wire limit. So that limit
was blamed, and then the window. Lifting both did gain a little:

| `link-out` | Seconds |
|---|---|
| As it was | 2.37, 2.32 |
| No limit on the send buffer | 2.13, 1.98 |
| That, and a window of 4 ms | 1.99, 1.91 |

The clue was in another column: the hub had 55 sockets for three peers. Held to one flow, it took 1.75 and 1.77
against 2.18 and 2.29, and then neither the send buffer, the window, the clamp nor yielding gained anything.
`path` went from 1.96 to 1.80 in the same way.

## Why trials went wrong

Each receiver doubled its flows for a moment, and kept them if its rate rose by 15% over the last one
or two measurements. But its rate moves threefold as the hub serves one, two or three peers. And a
further flow really does raise it, by taking from the others. The sender then passed the highest
number on to its other receivers as a hint.

| Design | `link-out`, s | Before, beside it | Hub's sockets |
|---|---|---|---|
| Judge each number by its best rate, at the receiver | 2.05, 1.91, 1.91 | 2.08, 2.09, 2.23 | 56 |
| The same at the sender, for all its receivers (**kept**) | 2.10, 1.84, 1.95 | 2.60, 2.44, 2.09 | 20 to 32 |

Beside the second, one fixed flow took 1.93, 1.95 and 2.25, and the prototype 1.98, 1.80 and 1.86.

Noise is one-sided: other traffic and late threads only lower a rate. So the best rate is the right
statistic, as in BBR. That alone failed, because a receiver with little traffic never had the hub to
itself, and never saw what one flow can do. The sender sees every receiver, and gives all the same
number, so nobody can gain at another's cost. This also replaces the hint.

A sender could take from a receiver's other senders in the same way. So on a short path it measures nothing while its
receiver reports a competing sender. With that rule on long paths too, an `incast` on eight machines stayed at four
flows and took 1.84, 2.27 and 1.98 s against 1.87, 1.62 and 1.56 before. Starting with eight flows mended that
(1.62, 1.81, 1.66), but the seismic graph's record p99 was then 35 and 27 ms against 21 and 26.

A grant says how many flows the receiver uses, so that a trial is not measured while its connections are still being
dialled.

## Forgetting

Best rates first faded by 0.5% a measurement. That took hundreds of measurements to follow a link that
needs fewer flows. Now twelve shortfalls in a row cap every best rate at the best of those twelve.

One threshold of 10% for both directions left the modelled switch at 89% of a link with capped flows.
Fewer must now come within 5% of the best, and more must gain 12%.

## A bound on all flows together

Each flow keeps four segments on the wire, whatever its clamp. In the modelled switch, with seven
senders and flows capped at a tenth of the link:

| A receiver's flows | Result |
|---|---|
| Unbounded | Median queue 527 us, over the test's 500 |
| 16, split evenly among the senders | 80% of the link: only the most urgent sender runs trials, and it got two |
| 16, to whoever uses them first (**kept**) | Over 90%, and under 500 us |

On a long path the bound grows with the wire limit, and so seldom binds.

## Special cases, one off at a time

| Without | Case | With, s | Without, s | Verdict |
|---|---|---|---|---|
| Half-size chunks when both ends have rivals | `transpose`, 8 ranks | 0.78, 0.81, 0.78 | 0.80, 0.78, 0.78, at 10% less CPU | Only on long paths now. On eight machines, five runs took 0.44 to 0.50 with it and 0.50 to 0.60 without |
| Reading most of a last chunk early | Chain of 4 MB | 0.44, 0.43, 0.43 | 0.44, 0.44, 0.43 | Deleted: heads now carry the chains that it helped |
| Yielding to an urgent stream | `path` | 1.96, 2.01, 1.92 | 2.08, 2.12, 2.24 | Stays |
| Reports of rivals | `transpose` | 0.78, 0.81, 0.78 | 0.88, 0.85, 0.83 | Stays |
| Scaling by the root of the spread | `transpose` | The same | 0.95, 0.86, 0.92 | Stays |
| The limit on the send buffer | `transpose` | The same | 0.92, 0.99, 0.95 | Stays |
| The sender's window | `transpose` | The same | 1.06, 1.03, 1.08 | Stays |
| The budget for opening bytes | `transpose` | The same | 0.89, 0.79, 0.76 | Stays for record p99, which was not measured again |

## Where it ended

Beside 78584e8, so the rebuilt message path is part of each difference. Seconds, unless stated.

| One host, 4 ranks of 2 | 78584e8 | Now |
|---|---|---|
| `link-out` | 2.16, 2.40, 2.52 | 1.82, 1.82, 1.89 |
| The same on another machine, where the prototype took 1.64 to 1.69 | 2.00, 2.00, 1.95 | 1.83, 1.72, 1.91 |
| `path` | 1.88, 1.84, 1.80 | 1.79, 1.76, 1.76 |
| `incast` | 1.40, 1.39, 1.32 | 1.32, 1.31, 1.35 |
| `busy-sink` | 3.84, 3.58, 3.76 | 3.64, 3.75, 3.62 |
| Seismic, 30,000 tasks | 0.99, 1.05, 1.02 | 1.00, 1.05, 1.02 |
| Its progress cores | 0.36 to 0.38 | 0.37 |
| `ranked-fan-out`, flows capped | 0.38 to 0.40 | 0.35 to 0.41 |
| `tiles` with flows capped at 1 Gbit/s, eight runs: Gbit/s | 6.2 to 7.9 | 6.1 to 7.7 |
| Its record p99, ms | 4.1 to 6.4 | **5.6 to 11** |
| `bulk 4m` with one, two and three movers, GB/s | 3.4, 6.4, 9.2 | 3.3, 6.5, 9.7 |
| `bulk 64k`, GB/s (prototype: 9.2) | 5.2 | 5.5 |
| `bulk 256k`, GB/s (prototype: 8.7) | 5.8 | 5.4 |

| Eight machines of 8 cores | 78584e8 | Now |
|---|---|---|
| Seismic, 100,000 tasks | 3.41, 3.31, 3.24 | 3.14, 3.07, 3.34 |
| Its record p99, ms | 18, 13, 10 | 17, 15, 14 |
| `ranked-fan-out` | 1.16, 1.74, 1.38 | 1.30, 1.18, 1.81 |
| `incast`, 10,000 blocks | 1.56, 1.41, 2.20 | 1.59, 1.48, 1.72 |
| `transpose`, six rounds | 0.38 to 0.63 | 0.38 to 0.46 |
| `tiles` between two of them, Gbit/s | 1.8, 1.9, 1.2 | 1.9, 2.6, 1.9 |
| Its record p99, ms | 126, 22, 27 | 118, 8, 11 |

So across machines nothing is clearly gained or lost, and many flows still lengthen a record's wait. With capped flows on
one host it has grown, and why was not found. The launcher hashes connections into classes, so a record may share a cap with a tile.

In `bulk 64k`, three fixed flows, a window three times as long, and waking for several chunks at once each left the
rate at about 5 GB/s. In a profile on a loaded host, copies and checksums were about a quarter of the samples.
