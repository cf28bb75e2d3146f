# A sender with many receivers

`link-out-8x4` took 1.9 to 2.0 s over a bound of 1.70, and the best peer 1.74 to 1.78. It now takes 1.82 to 1.84.
`ranked-fan-out` went from 0.647 to 0.630, over a floor of 0.584 and beside a peer's 0.602. **Both peers' times, which are from other hosts, are still missed.**
Figures are from quiet virtual machines of 32 EPYC cores with Linux 6.18, unless they say otherwise.
[The switches and scripts](patches/hub-and-head-trials.patch) are kept.

## What a log of the hub showed

I had taken late threads for the cause, and deeper sockets for the cure. A log of the hub's state and of every chunk showed four faults in the window instead.

| Fault | How it showed | Cure |
|---|---|---|
| Each receiver ran its own trials of flows, and took its turn's coming for their gain. The sender passed on the most streams in use, spares included, and the next receiver multiplied that by its set | Within 0.5 s most receivers had 16 flows, and some had chunks of 6 KB. In the modelled switch a grant moved 115 KB, and now moves 428 | The sender runs the trials, on its link's whole rate. Flows no longer cut a chunk below 128 KiB |
| A peer counted as a rival only by its first stream | Starved receivers were told that they had none | Peers are counted |
| A chunk held the window until its receipt | For 0.1 s the most urgent receiver read at a third of the link's rate, while six others waited | When the link seems idle, chunks that TCP has delivered stop counting. "Idle" is now under 85% of the rate, and was under 70% |
| A stream that opened behind the hub's queue took its path for a long one | One to five streams never yielded | A receiver's least round trip holds for all its streams |

## Each change

Seconds, in alternating runs on one host. The first row also dials its control connections during the run, which the hub had done already.

| | `link-out-8x4` | `ranked-fan-out` |
|---|---|---|
| 315b79b | 1.87 1.96 1.99 2.03 | 0.633 0.644 0.649 0.650 |
| The first two cures, and [whole heads](whole-heads.md) | 1.83 1.91 1.97 2.02 | |
| And the third | 1.82 1.90 1.90 1.92 | 0.624 0.627 0.629 0.630 |
| And the fourth (**kept**) | 1.83 1.83 1.84 1.90 | 0.625 0.631 0.633 0.636 |
| Three cures, and no [deep sockets](#deep-sockets) | 1.85 1.92 1.97 1.99 | 0.637 0.639 0.645 0.652 |

On a second host the first and fourth rows were 1.81 1.91 1.95 and 1.80 1.82 1.88. So the median gains 5 to 7%, but the ranges overlap. On a third, the old code took 1.79 and 1.80 s, and the first two cures alone 1.90 and 1.96,
while the hypervisor was beginning to take time. Many flows may have hidden the slow reader. The final code has not run there.

| The modelled link's use in the 50 ms after the urgent receiver slows to | 0.3 | 0.5 | 0.7 |
|---|---|---|---|
| Without the third cure | 0.55 | 0.71 | 0.87 |
| With it, and idle under 70% | 0.99 | 0.96 | 0.77 |
| As kept | 1.00 | 0.99 | 0.99 |

Under caps, `ranked-fan-out-flows` took 0.72 to 0.77 s against 0.70 to 0.75, and `-paths` 0.77 to 0.84 against 0.74 to 0.84.

## What failed

- **Paths before flows, as a receiver tries them.** Under capped flows the modelled link was full only after 160 ms, where it now is after 100.
  That run also showed that a trial of one flow never ended while peers waited.
- **More room.** Switches were set at random over 60 runs of half the graph, with an error of about 1.3%. Three times the clamp cost 0.6%, three times what a
  shallow socket holds 2.0%, a window of 3 ms 2.1%, always three receivers 2.8% and every socket deep 3.0%. So order matters more than depth.

## What is left

The link can carry 9.93 Gbit/s, and the hub sends 9.4 to 9.7 once it is under way. That is 0.05 s of `link-out`, and its first 0.4 s lose most of the rest.
The hub has admitted bytes to write for nine tenths of the time, and its movers use 1.3 cores: 62% in `sendmsg`, of which over half is the emulated link, and 6% in checksums.
With every socket deep they use a quarter less, but records wait 60% longer. The next thing to try is to dial a stream when a large receive is posted.

## Deep sockets

These stay, for the 2% that they give `ranked-fan-out`. They once raised the model's median queue to 160 us. With the first two cures it is 101, so the
test has its first limits again. The figures below are single runs from before all four cures.

At 1 Gbit/s the hub's link is 97 to 100% full from the first sample, whenever the host is quiet. So the graph leaves no gaps, and the loss comes from threads that are late.

| Design | Result |
|---|---|
| Every socket is deep, which would let the yielding be deleted | A record's p99 under one sender's tiles on idle cores went from 0.5 to 2.0 ms, and under eight from 0.25 to 1.3. Tiles of 200 KB fell from 8.7 to 7.7 Gbit/s |
| All are deep once grants have queued for eight windows | In the modelled switch, the most urgent of eight tiles got 44% of the link in place of over 90%. The yielding, and not the window, is what keeps order |
| Only those that nothing outranks. The others yield to what such a socket still holds | The model keeps its order, and fills the link with wake-ups of 250 us. Its median queue grows from under 120 to 160 us. `link-out` took 1.94 and 1.92 against 2.00 and 1.91, and `popular-tiles` 1.50 against 1.44 |
| That, with clamps of 256 KiB | 1.91, 1.98 |
| That, and the queue may have breaks of eight windows (**kept**) | 1.81, 1.93 and 1.95, against 1.81, 2.00 and 2.06 when never deep, which is within the noise. Record p99 rose from 0.9 to 1.2 ms. Always deep gave 1.83 to 1.90, and a window of 3 ms 1.86 to 1.94. |

The third gained nothing because the queue often empties for a moment: half of the bytes still went in writes of under 128 KiB.
With all ranks on four cores of a loaded host, at 3 Gbit/s and over a bound of 5.65 s:

| Never deep | As kept | Always deep | As kept, in a window of 3 ms |
|---|---|---|---|
| 6.38 6.47 6.76 | 6.17 6.30 6.35 | 6.08 6.08 6.48 | 6.21 6.22 6.52 |

Pacing as the one rule was not built. A chunk lasts 0.4 ms, so the receivers' shares of the rate would change faster than they can be measured.

I also guessed that the clamp cuts a deep socket's packets ever smaller, which would explain their cost in interrupts. It does not: at 5 Gbit/s about three in four were whole, deep or not.
