# The window across machines

The window of [grants-and-the-wire-limit.md](grants-and-the-wire-limit.md) filled a 10 Gbit/s link
on one host, and got about 40% of plain TCP between machines. The target was 90%, with as little
delay added to records as possible. It now fills a receiver's capped link (90% at 1.2 Gbit/s), but gets
65 to 80% where each sender's own path is. **So the target is met only in the first case.**

## Method

Nine virtual machines of 4 cores, joined by tunnels that run on those cores, with an MTU of 60,000.
The least round trip is 0.8 to 1.5 ms, and its jitter is heavy. Speeds differ between machines, by
up to twofold, and between runs. Programs ran in turn, and each figure is the median of three runs
unless it says otherwise. One-way delays carry a clock error of 0.7 to 1.3 ms in `tiles` (2.5 ms in
one run) and about 1.6 ms in `graph`. On the idle link a record's median wait is 0.7 ms.

    landfall bench tiles --senders 3 --link none --cores 0 --tile-bytes 64m --seconds 4

Two things count against every system beside plain TCP. Its figure leaves out the ramp and the tail,
in which the slowest sender finishes alone. And records take 0.066 Gbit/s that goodput leaves out.

## The wrong guess

Jitter was blamed: a wire limit of two least round trips seemed too short. But a fixed limit of 12 ms
gave only 1.2 Gbit/s, and a trace showed why. The round trip rose to whatever the limit allowed, so
there was a bottleneck, and it was the *sender's* tunnel, at 0.55 to 1.1 Gbit/s. The most urgent
sender held the whole window, was never overdue, and left the link half idle. Sharing the same
window among three gave 2.2 Gbit/s until the tail. So there are two questions: how many senders,
and how much headroom.

## Two designs

**Feedback (kept).** `Breadth` doubles or halves the number of senders for a moment, and keeps the
change if the rate bears it out. Headroom, at most 4 ms, grows while the rate falls short of its
recent best and shrinks while it is steady. Neither acts on a path under 80 us at 10 Gbit/s.

**No feedback** ([window-without-feedback.patch](window-without-feedback.patch), on 89c9637). Four
senders always share the window, and headroom is a multiple of TCP's round-trip variation.

| Three senders. Gbit/s (of plain TCP), record p50 / p99 in ms | Before | No feedback | Feedback, starting at 1 sender | Feedback, starting at 8 (kept) |
|---|---|---|---|---|
| Four machines | 0.99 (41%), 0.7 / 29 | 1.88 (87%), 3.3 / 18 | 1.83 (73%), 3.8 / 9.5 | 1.81 (81%), 2.7 / 12 |
| Four others | 0.69 (36%), 0.6 / 14 | 1.65 (85%), 0.7 / 11 | 1.54 (75%), 0.7 / 8.5 | |
| Receiver capped at 1.2 Gbit/s | 0.71 (60%), 0.9 / 15 | 1.11 (93%), 5.0 / 11 | 1.07 (89%), 2.8 / 6.7 | 1.08 (90%), 2.6 / 7.6 |
| Receiver capped at 0.5 Gbit/s | 0.44 (85%), 6.5 / 12 | 0.44 (85%), 6.6 / 10 | 0.44 (84%), 4.3 / 6.7 | |

The last column was taken some minutes after the others. The capped rows use 16 MB tiles for 2.5 s.
At 0.5 Gbit/s the link is full in all three, once records are counted.

With three senders, the design without feedback moves up to 7% more. It lost because it adds 50 to
90% to the delay on a true bottleneck, where the queue inflates the variation that sizes it, and
because no fixed number suits every job: with eight senders it gave 2.9 Gbit/s (one run) against 3.6,
and where one sender could fill a long link it gives the urgent tile a quarter of it for ever.

Starting at 8 senders matters in graphs, whose bursts end before a trial does: `path-8x4` went from
4.8 s to 4.2 and `compute-8x4` from 4.4 to 3.7, in single runs. The price is that priorities on a
long link are loose until a few trials have run.

On the one-host 10 Gbit/s star, with three senders and 18 runs each on those machines, nothing
changed: 9.76 Gbit/s before and after, p50 82 and 84 us, p99 501 us both times.

## Also tried, in a few runs each

| Idea | Result |
|---|---|
| Headroom from the lowest recent round trip, as in CoDel | 0.8 Gbit/s: jitter looks like a standing queue |
| Headroom by trials, like the number of senders | 1.75 Gbit/s with a p99 of 26 to 70 ms. Noise walks it upwards, and every trial lengthens the queue |
| Headroom from steadiness, without a bound | A wire limit of 10 to 13 ms, since these tunnels are never steady |
| A bound of 8 ms instead of 4 | Up to 9% more with three senders, none with eight, and a p99 about twice as long |
| Sharing the sender's window among its receivers too | No gain in either graph |
| A least window of 2 Gbit/s on long paths | No gain in either graph |

`MSG_ZEROCOPY` was not tried.

## Beside UCX and ZeroMQ

Same machines, no cap. Each peer has one set-up from `bench/setups.toml`, not tuned for these
machines, with Reno, and UCX with 256 KB segments. All runs of a graph gave the same digest.

| Case | Figure | Landfall | UCX | ZeroMQ |
|---|---|---|---|---|
| `tiles`, 8 senders | Gbit/s (plain TCP: 5.2 to 6.2) | 3.63 (3.38 to 3.87) | **4.49** (4.42 to 4.56) | 4.31 (4.28 to 4.54) |
| | Record p99, ms | **8.7** (8.6 to 8.8) | 56 (26 to 70) | 51 (43 to 74) |
| `path-8x4` | Seconds | 4.53 (4.32 to 5.36) | 6.37 (6.32 to 7.07) | **3.92** (3.56 to 4.27) |
| | Record p99, ms | **11** | 89 | 71 |
| `compute-8x4` | Seconds | 3.70 (3.53 to 3.88) | **2.98** (2.94 to 3.05) | 3.44 (3.26 to 3.49) |
| | Record p99, ms | **13** | 34 | 22 |

    tiles --senders 8 --link none --cores 0 --tile-bytes 64m --seconds 3 --baseline-seconds 0.5
      UCX     --wait sleep --direct --record-lane 4k --chunk 128k --cap 1
      ZeroMQ  --wait sleep --direct --record-lane 4k --chunk 1m --cap 2
    graph --case CASE --cores 4 --workers 4
      UCX     --wait sleep --record-lane 64k
      ZeroMQ  --wait sleep --record-lane 64k --chunk 1m --cap 2

Landfall has the shortest waits in all three, and is the fastest in none. The cause in the graphs
was not found. One guess is the extra round trip that a pull takes before its first byte.

## Priorities on a slow link

At 16 Mbit/s an urgent 14 MB tile ended 5 s after routine ones of 3 MB. A grant's deadline allowed
only for the grants still counted, so the link time of overdue ones made the next ones overdue too.
That time is now excused when such a chunk arrives. Two sources of too high a rate went in the same
change, so their parts are not known: a shaper's opening burst, and chunks that end together.

## A second look, on faster machines

Nine other machines of the same kind, where plain TCP gets 7 to 9.9 Gbit/s. Three runs each, in turn. *Before* is
`e1c5389`, and *after* has [streams by trial](who-sends-the-chunks.md).

| Case | Before | After | UCX | ZeroMQ |
|---|---|---|---|---|
| `tiles`, 8 senders, Gbit/s | 7.09, 6.80, 7.69 | 7.73, 7.48, 7.75 | 7.88, 8.01, 8.51 | 7.90, 7.52, 7.82 |
| Of plain TCP in the same run | 86, 85, 101% | 99, 102, 86% | 95, 99, 92% | 98, 89, 86% |
| Record p99, ms | 10, 9.9, 11 | 9.0, 7.6, 8.8 | 38, 44, 35 | 32, 55, 35 |
| `path-8x4`, s | 2.44, 2.27, 2.32 | 2.29, 2.17, 2.30 | 3.05, 2.75, 3.17 | 2.18, 2.08, 2.27 |
| `compute-8x4`, s | 2.65, 2.69, 2.70 | 2.57, 2.59, 2.55 | 2.73, 2.61, 2.94 | 3.27, 2.75, 3.41 |

Landfall's `tiles` ran for 10 s and the peers' for 3. In 3 s Landfall got 7.12, 7.84 and 7.61 Gbit/s. Most of the
earlier gap did not recur on these machines even before the change, so its cause is still unknown. What remains
is the price of the short queue: tripling the headroom gave 8.3 Gbit/s, and a median wait of 9 ms instead of 3.
A longer window and a least window of 3 Gbit/s changed nothing.

With 512 senders on eight machines and 1 MiB tiles, goodput was 4.5, 7.1 and 7.3 Gbit/s, or 54, 83 and 105% of plain
TCP. The first run followed one that had been killed.

## Loss

One sender, with 5 ms of delay and 0.5% loss added. Plain TCP with Reno got 1.0 to 1.6 Gbit/s.

| Design | Gbit/s |
|---|---|
| One Reno stream | 1.15, 1.20 |
| Reno, streams by trial | 2.44, 1.90, 1.99, 2.08 |
| CUBIC, streams by trial | 2.58, 2.30 |
| BBR from the start, streams by trial | 3.23, 3.19 |
| BBR once a long stream has lost one segment in 1,000 (**kept**) | 1.97, 2.97 |

BBR from the start is the fastest here, but leaves a fifth of a short link unused, and a socket must choose before its
round trip is known. A stream that never loses a packet so stays as it was. Segments here are 60,000 bytes, and
a network of 1,500 was not measured.

[spreading-the-window.md](spreading-the-window.md) continues this entry.
