# The cost of a record

## How we knew

The seismic graph on 8 ranks of 4 cores ran at 1.64 times its bound. A profile put almost none of that
in tiles. It moves 400,000 records, and messaging took about 50 CPU-us for each: `sendmsg` with the
emulated link inside it, an interrupt to the other core, two context switches, `epoll_wait`, `recvmsg`.
Landfall's own code was under a quarter of the control thread. So the thing to cut is packets and
wake-ups, not instructions.

## Confirmations

Sent alone, a confirmation doubles the packets. Delaying it is Nagle's problem over again.

1. **The receiver guesses,** as TCP's delayed ACK does: wait after eight confirmations in a row could
   have ridden, and double that number after each wasted wait. With seven peers and random gaps, 3% of
   waits were bound to be wasted, which is enough to switch it off.
2. **An option on each send** would be exact, but a default has to do well. Not built.
3. **The sender says,** from whether its application keeps posting without waiting: `Patience`. Chosen.
   Afterwards 51,000 writes carried only control frames, beside 400,000 records.

## Wake-ups

With every worker busy and more tasks ready, a record noticed 200 us later delays nothing. Only the
scheduler knows that, hence `ReadyQueue::backlog`. The control thread then sleeps between turns
instead of being woken for each packet and each post, as a network card moderates its interrupts.
Single runs on a quiet 32-core host, by the length of the pause:

| Pause, us | seismic-8x4, times the bound | Its record p50 / p99, us | depth-8x4 | Stencil of 128 us tasks, efficiency |
|---|---|---|---|---|
| None | 1.54 | 117 / 573 | 1.40 | 0.64 |
| 100 | 1.35 | 180 / 680 | 1.15 | 0.64 |
| 200 | 1.31 | 236 / 827 | 1.13 | 0.56 |
| 400 | 1.27 | 463 / 1,278 | 1.12 | 0.43 |

Graphs with deep queues want a long pause and the stencil a short one, so it grows with the
backlog, and [follows the length of tasks](fine-tasks.md). This trades record latency for run time, and
only while cores are full.

## Instructions

At 50,000 in flight, Abseil's open-addressed table was a fifth of the control thread: every message
inserts and erases a key, and tombstones force rehashing. A chained, intrusive table replaced it.
Messages of 16 and 32 KiB ran at 2.2 and 2.1 GB/s sent at once, and at 2.9 and 3.9 pulled by the
movers, while a lone pulled message takes some 300 us longer. So a run of them is pulled, and a lone one is not:
see [mid-sized-messages.md](mid-sized-messages.md).
