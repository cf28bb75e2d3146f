# Grants, and letting TCP keep the queue short

Figures are single runs of `landfall bench tiles` on virtual machines whose neighbours were busy.
They were good enough to choose by; `docs/performance.md` has the measured ones.
`window-across-machines.md` continues this entry for long links.

## Where grants travel

The starting design sent grants on the control stream. Each chunk would then wake four threads, and
the thread that carries records would be heavy. Here the receiver dials a bulk connection and grants
travel on it, like remote reads. The control thread hears of a tile twice, however large it is.
Since chunks come back in the order of their grants, the receiver knows where each byte belongs before
it reads, and repair is to close the stream and grant again.

## First controller: one short window

The window was rate x (2 x least delay + 100 us), in four chunks: about 300 KB at 10 Gbit/s. Commit
`d575b9c` has it. It held the queue, and cost too much:

| 10 Gbit/s, one sender | Goodput, Gbit/s | Receiver's progress cores |
|---|---|---|
| Quieter host | 8.3 | 1.11 |
| Noisy host | 5.1 | 0.99 |

Every 64 KB woke both ends, and a wake-up is 10 to 25 us of CPU on a virtual machine. And the loop
that had to fit in the window included two wake-ups, so noise closed it.

## Second: two limits

The window was doing two jobs: choosing whose turn it is, and bounding the queue. The kernel can do the
second without waking anybody. `TCP_WINDOW_CLAMP` bounds what is on the wire however much waits
unread, and `SO_RCVLOWAT` lets the mover sleep until a whole chunk is in. Grants then cover a
millisecond, in chunks of up to 512 KB.

| Same node, same minute | Record p50 / p99, us | Gbit/s | Receiver's cores |
|---|---|---|---|
| Both | 67 / 190 | 9.66 | 0.36 |
| No clamp | 75 / 383 | 9.71 | 0.35 |
| No low-water mark | 68 / 308 | 9.36 | 0.51 |

On another host the clamp took the median from 969 to 164 us, and the low-water mark took the
receiver from 1.03 to 0.67 cores. Sender pacing (`SO_MAX_PACING_RATE`) in place of grants was considered and not built:
it needs rates shared out among senders, and a timer for each packet.

## Wrong guesses

- **Choosing Reno after `connect`.** The sender's profile was full of timers even on loopback. A socket
  that starts under BBR keeps its pacing. It has to be chosen on the listener and before connecting.
- **"The window spirals down under noise."** Goodput sometimes fell to 0.5 Gbit/s, and the estimator
  was made slower to fall. The real cause was a lost wake-up: another mover could consume a stream's
  flush request during its unlocked read, leaving the low-water mark too high until the next tick.
  A p99 of 135 ms for 64 KB messages gave it away.
- **"Loopback's 64 KB segments stall under the clamp."** One unshaped run in three stuck at 0.9 GB/s
  instead of 7, and a floor of four segments changed nothing. `ss` showed chunks of 44 KB: the rate had
  never been sampled. When a whole window arrived in one read, the next grant restarted the measuring
  interval, which so never ended. After the fix 16 runs of 16 gave 6.4 to 7.6 GB/s.
- **Always striping over three movers,** to keep each light. At 10 Gbit/s it raised the receiver from
  0.48 to 0.57 cores and the p99 from 0.4 to over 1 ms. Streams are now added by measured load, and the
  sender reports its own, since it saturates first. A threshold of 82% sometimes stuck at one stream
  (1 MB messages at 2.7 GB/s, between 4.5 and 8.6 for their neighbours), so it is 50%.
- **Capping each system call at 128 KB,** for kernels that do not pre-empt. The p99 moved both ways
  (2,227 to 1,499 us with one sender, 842 to 1,094 with eight) and CPU rose by a quarter. Dropped.
- **Longer time slices** for the progress threads (400 and 1,000 us), in case they were running out
  in mid-turn beside default-priority workers: the p99 rose from 3.2 to 4.0 and 4.7 ms. It follows the
  kernel's 4 ms tick whatever was tried.
- **A longer window (3 ms)** for workers at default priority: goodput rose from 7.5 to 8.8 Gbit/s and
  the p99 doubled. Dropped.

## What limits the p99

A trace later showed the inference below to be wrong: see [who-sends-the-chunks.md](who-sends-the-chunks.md).

On one 32-core host the median under tiles was 106 us against 73 on an idle link, so the queue is short.
The p99 was about 850 us with idle cores and 450 us with every core busy, and sleeping UCX showed the
same tail (1,420 us). A tail that shrinks under load points to the waking of halted virtual CPUs, not to
the link. That is an inference: the hypervisor could not be profiled.

It is also a cost of this design. On that host the first controller, whose threads never rest, has a
p99 of 358 us against 961. Smaller chunks and no low-water mark did not win it back there. On a second
host (Linux 7.3) the two are level, in two runs each with 8 senders:

| | Record p99, us | Gbit/s | Receiver's cores |
|---|---|---|---|
| First controller | 366, 323 | 9.35, 9.24 | 1.12, 1.16 |
| Two limits | 373, 360 | 8.97, 8.83 | 0.60, 0.72 |
| With a window of 400 KB | 306, 306 | 9.03, 8.91 | 0.82, 0.88 |
| With the sender paced at 16 Gbit/s | 322, 332 | 8.57, 8.45 | 0.66, 0.72 |
| With the clamp fixed at 96 KB | 364, 413 | 8.73, 8.70 | 0.71, 0.74 |

The second design stays, since the cores that it saves go to tasks, and the first fails on graphs: 6.4
times the bound on the critical-path graph, against 1.4 now.
