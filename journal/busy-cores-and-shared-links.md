# Tiles beside busy workers, other streams and pauses

With [the kernel's copies gone](bad-buffers-without-a-tax.md), tiles still fell short in four places. "The quiet host" is a virtual machine of 32 EPYC
cores that ran nothing else, though its hypervisor was busy in two runs of three. "The shared host" is four or eight cores of a loaded
one. Runs of each variant alternated on the first, and followed each other on the second. Figures are sorted.

## Bulk: the roofline, and a flow for each mover

In a profile of `bulk 4m`, the movers spend 20% of all samples on checksums, 27% on the kernel's two copies and 6% on clearing socket pages. No function
of Landfall's has 1%. So a mover is as fast as a bare thread, and the roofline is bare TCP with CRC32C on four flows: 8.3, 8.8 and 9.8 GB/s on the quiet host.

| Variant, on the quiet host | `4m`, GB/s | `512k` |
|---|---|---|
| Trials of 1, 2, 4 and 8 flows | 6.4 6.8 8.8 | 6.2 6.3 7.2 |
| Always 3, one for each mover | 8.1 8.5 9.3 | 7.1 7.4 7.9 |
| That, with no limit on the wire or in the socket | 7.3 7.5 7.8 | 7.8 8.0 8.1 |
| That, in chunks of 256 KiB | 5.0 5.1 5.8 | 3.7 3.9 4.5 |
| 6 flows | 5.8 7.3 8.3 | 6.5 7.0 7.2 |
| 4 flows on 4 movers | 7.6 7.7 8.8 | 7.2 7.2 7.5 |
| 6 flows on 6 movers | 6.7 7.0 7.2 | 5.2 5.6 5.8 |

Doubling never tried the best count. A lone peer's trials now go 1, 3, 6, 12. Why smaller chunks cost so much is not known. My guess was the
receiver's wake-ups, but waking for two chunks at once changed nothing on the shared host. Chunks of 1 MiB were not tried.

## Beside busy workers

78584e8 borrowed a core. Without that, a mover gets at most half of its core, where 10 Gbit/s takes two thirds. It also waits up to 4 ms for the kernel's
tick, behind a window of 1.2 ms. `tiles 1x10g-16-busy` on two cores a rank of the shared host:

| Change | Gbit/s |
|---|---|
| None | 7.9 8.0 8.1 8.4 |
| A window of 5 ms | 6.0 8.5 8.8 |
| No limit on the sender's socket | 8.0 8.2 8.5 |
| Both, and larger buffers | 8.2 8.2 9.0 9.2 |
| That with 8 ms, and no wire limit | 7.4 7.7 7.8 9.3 |
| The movers' time slice at 3 ms | 7.4 7.9 8.0 8.0 |
| A window of 5 ms and three flows | 9.1 9.1 9.2 |
| That, and no limit on the sender's socket (**kept**) | 9.4 9.6 9.6 9.7 |

No part gains much alone. Together they blur priorities, so they apply only while the link is seen to run dry. On the quiet host, with 16 cores a rank:

| | Off | On |
|---|---|---|
| 10 Gbit/s link | 6.2 6.5 7.2 | 7.0 7.2 8.6 |
| Its record p99, ms | 3.7 9.2 12 | 7.6 21 61 |
| 25 Gbit/s link | 6.5 7.0 9.1 | 10.7 12.4 13.4 |
| Its record p99, ms | 3.2 30 36 | 3.4 7.3 16 |
| `seismic-8x4`, s | 2.34 2.36 2.49 | 2.33 2.39 2.54 |
| `busy-sink`, s | 2.81 2.86 2.90 | 2.97 3.02 3.40 |

`busy-sink` has seven senders, which fill each other's gaps anyway. So the rule now needs a lone peer. Most of those tails are the hypervisor's, but the
first pair suggests a real price. On four cores a rank of the shared host, p99 was 3.0 to 3.6 ms with the rule and 3.1 to 11 without, at 9.1 to 9.5 Gbit/s against 7.8 to 8.4.

The first detector compared each gap with the estimated rate, and took a link that had slowed for a late mover.

## Beside another program's stream

A window that is sized for an empty path moves 128 KiB in each 12 ms of somebody else's queue. The round trip cannot tell that queue from one's own on a slow link:
in both, it is the bytes in flight over the rate. So the receiver lets its window drain and times a small chunk alone.

| Beside a Reno stream on 2 Gbit/s | Before | After | A socket |
|---|---|---|---|
| The gate's `shared-link`, on the quiet host, with the first form of the probe | 0.30 0.46 0.49 | 0.63 0.77 0.91 | 0.58 to 1.34 |
| The scenario with a port of 4 MB, on the shared host | | 0.90 0.97 0.98 | 1.03 to 1.23 |
| With 1 MB; with 16 MB | | 1.45; 1.17 | 0.90; 0.99 |
| The stream leaves the sender's own host | | **0.15** | 0.66 |

The last case is still lost. The window is wide open there, so the limit is in the sender's kernel, and I did not find it. A sender with other receivers is not helped either.

| What went wrong | Cure |
|---|---|
| Chunks that were overdue, and so not counted, stood ahead of the probe, which read 110 ms | Only a chunk that is truly alone counts |
| Jitter passed for a queue | The least of three probes |
| Probes spoiled the trials on a long path | None during a trial, or before the wait has lasted 0.2 s |
| To spare long paths, I probed only when the wait exceeded the wire limit's time. The rate fell back to 0.3, since a connection that opens through the queue looks like a long path | Undone |
| Such a connection also changed to BBR at its first losses, and got 0.11 | Reno while queues add 2 ms more than the least round trip |

## After a pause

Linux restarts Reno from ten segments after 0.2 s of quiet, and only a system-wide setting stops it. Its source shows that small writes would not keep the window either.
BBR is exempt. So a connection on a long path changes to it when it first resumes with a window worth keeping. The gate's `after-pause`, on the shared host, took 15.6, 15.8 and 16.0 ms, and now takes
5.0, 5.6 and 6.6, beside 4.9 to 6.5 with no pause. After 5 s the connection is retired, and the next still starts slowly.

## All of it together

35d9af1 and f045361, alternately on the quiet host. Its cores waited 8 to 39 s for the hypervisor in each pass, so only large changes show.

| | Before | After |
|---|---|---|
| `bulk 4m`, GB/s | 3.4 6.9 8.2 | 4.7 8.1 8.4 |
| `tiles 1x10g-16-busy`, Gbit/s | 4.1 5.7 6.2 | 4.9 6.2 8.6 |
| Its record p99, ms | 3.3 3.7 102 | 5.0 6.2 26 |
| `tiles 1x25g-16-busy`, Gbit/s | 8.4 8.7 12.1 | 13.8 14.4 17.0 |
| Its record p99, ms | 3.8 9.1 13 | 3.2 3.9 17 |
| `tiles 1x10g-16-reserved`, Gbit/s | 7.6 8.2 9.3 | 3.7 7.3 9.2 |
| Its record p99, ms | 1.4 6.4 14 | 1.7 10 36 |
| `busy-sink`, s | 2.87 2.94 3.30 | 2.92 3.19 3.42 |
| `ranked-fan-out-flows`, s | 0.69 0.69 0.92 | 0.74 0.77 1.38 |
| `after-pause`, ms (5.3 to 6.1 with no pause) | 16.6 16.9 17.5 | 6.2 6.8 7.3 |

In runs of its own beside bare TCP, `bulk 4m` reached 80, 86 and 88% of it. The fan-out over capped flows was slower in each of its three pairs, and so were
`busy-sink` and the reserved case. That may be a real loss, and its cause is not known. For the first, suspect the new steps of the trials.

## A shallow port: not mended

`shallow-port` took 1.24, 1.27 and 3.5 times as long as with a deep port. With BBR it took 3.6 to 4.1 times. The slow runs fit a lost last packet, which waits 3 ms for the ping
that follows it. What is left to try is to shrink a sender's share of ungranted bytes when its connection retransmits.

## The shared link, again

The gap detector above has been [replaced](records-under-tiles.md). `shared-link` still gave 0.23, 0.57, 0.92 and 0.92 Gbit/s on the quiet host. A log of the window in slow runs showed four causes, which were not timed apart:

| Cause | Cure |
|---|---|
| A connection that opens behind the queue takes it for the path, so a probe on it found no wait | The sender reports the least round trip of all its connections to that receiver |
| Trials put off the first probe for up to 0.9 s | They do not, once the wait is half of the round trip |
| The estimate rose by a third of each gain, every three windows | Behind a foreign queue it takes each gain at once |
| One probe that met an empty queue ended the deep window | It takes two |

Eight runs on the shared host then gave 0.67, 0.78, 0.84, 0.84, 0.85, 0.87, 0.98 and 1.21, where a socket gets 0.75 to 1.15. Those that open when the queue is already long still see little of it.

## The three rows, just after fc3126c

Medians of three runs of the gate on the quiet host. `shared-link` got 0.814 Gbit/s beside a socket's 0.937, and `after-pause` took 5.93 ms beside 5.24. Both meet their targets.
`shallow-port` took 2.30 ms beside 1.85, which is 1.24 times and misses its 1.2. The link alone needs 1.26 ms. Pulling every block, with `eager_bytes` at 8 KiB, gave 0.8 to 1.5 times
on the shared host, against 1.0 to 1.15 as it is. That was too noisy to choose by, and [a profile](what-is-left-for-tiles.md#a-shallow-port) came later.
