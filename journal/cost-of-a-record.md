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

## Beside workers of default priority

The figures above were taken with workers in `SCHED_IDLE` whose tasks entered the kernel. Without
either, `seismic-8x4` took about 2.5 s against 1.81 over ideal links, and `seismic-2x16` about 1.68.
A profile and a scheduler trace of the hub's cores, on a quiet 32-core host, in % of those cores:

| Hub of | Workers | Control thread | Movers | Idle | Idle while |
|---|---|---|---|---|---|
| `8x4` | 75 | 11 | 5 | 8.6 | A peer's control thread waits for a core: 5.0 |
| `2x16` | 78 | 3 | 1.5 | 17.6 | Its own control thread is in a turn: 7.6. A worker waits on another core: 3.7 |

The guess had been that the hub's own CPU was everything. It is the largest part on `8x4`, but the
part that could be removed was the hub waiting for other ranks.

**Waiting for a core.** A thread that wakes sooner after its turn than that turn lasted has used more
than its share, so the kernel leaves the worker running, and looks again only at the 4 ms tick. It also
looks whenever the running thread reads its CPU clock, which the old tasks did by accident. Posting
threads now do it on purpose, at most every 120 us. Two runs each:

| | `8x4`, s | Its record p99, ms | `2x16`, s | Its p99 |
|---|---|---|---|---|
| Before | 2.56, 2.57 | 3.5, 3.3 | 1.67, 1.60 | 2.9, 2.7 |
| **Reading the CPU clock** | 2.45, 2.45 | 2.2, 2.1 | 1.65, 1.60 | 2.7, 2.4 |
| `sched_yield` | 2.56, 2.44 | 2.1, 1.7 | 1.60, 1.56 | 2.3, 2.1 |

Yielding is a little better here, but a poster beside any other busy thread would give its slice away
each time. The clock costs half a percent of the hub.

The rival was to [run turns as jobs](patches/turns-as-jobs.patch) that a posting thread pushes once
the pause is over, so that nobody is pre-empted. Together with the patch's other changes it took `8x4`
from 2.54 and 2.48 s to 2.49 and 2.38, with a p99 of 2.9 and 2.2 ms, and did nothing for `2x16`. That is
the same gain, for lending the engine to the workers of a queue that never offered them.

**The length of the pause.** On the hub of `8x4` a turn came every 730 us and took 300, nearly half of
it fixed: the wake-up, and a packet and an acknowledgement for each of four sockets. On `2x16` there is
one socket for 16 workers, and a record's median wait was 850 us. So the limit is now 800 us for the
wake-up and for each socket, divided by the workers, between 0.5 and 1 ms. The pause is also at most an
eighth of the time that the backlog has lasted, so a rank that is busy only in bursts answers promptly.

On three ranks of two cores that took the seismic graph from 1.87 to 1.90 s down to 1.81, against 1.60
over ideal links, and its median record wait from 270 up to 440 us. The quiet host confirmed less. Seconds
in three alternating runs, each row with one thing changed from the second:

| | `8x4` (ideal 1.81) | `2x16` (1.31) | `record-chain` |
|---|---|---|---|
| `e55c0fa`, before all this (six runs of the graphs) | 2.41 to 2.50 | 1.63 to 1.70 | 1.24, 1.21, 1.21 |
| `424a907`, whose limit had no floor of 0.5 ms | 2.35, 2.30, 2.27 | 1.63, 1.56, 1.53 | 0.96, 0.96, 0.90 |
| Without reading the CPU clock (on `2x16`, nor CPU placement) | 2.41, 2.33, 2.43 | 1.65, 1.69, 1.65 | |
| The old limit of 0.5 ms, however short the backlog (the same) | 2.31, 2.30, 2.30 | 1.62, 1.60, 1.58 | |
| **A limit of 0.5 ms on `2x16`, and not 0.1** | | 1.56, 1.55, 1.54 | |
| Reads and writes of 64 KiB (without CPU placement) | | 1.56, 1.56, 1.54 | |
| The timer set for each hold | | | 1.02, 1.02, 0.97 |
| A cooperating queue | 2.35, 2.27, 2.28 | 1.66, 1.64, 1.61 | 0.88, 0.91, 0.85 |

The guess that `2x16` wanted a much shorter pause was wrong: it cost 8% more progress CPU and gained no
time, hence the floor. On `8x4` the longer limit made no difference that these runs can show.

The progress threads of `2x16` take a whole core of each rank, where the target is 0.4. The control
thread is two thirds of that, and its cost is for each byte and record, which no grouping removes. Turns as
jobs showed 0.8, but only by moving the work to the workers.

Tried without gain:

- **Writing before reading,** again. TCP's acknowledgement should then ride on our data, but the control
  thread's CPU did not change.
- **Ending the pause when a poster sees no backlog.** Level on `8x4`, and 4 to 6% slower on `2x16`, both
  with a limit of 1 ms.
- **A pause that follows the last turn's completions.** Groups never begin, since an ungrouped turn has
  few. A five-point stencil ran 1% slower.
- **Prefetching the receives of a whole read.** It saved 0.1 to 0.35 of the 1.5 us that taking in a
  record costs, which is 1% of the loss.
- **Fewer clock readings.** All of them are 0.6% of the control thread.

**What is left** is mostly memory. Where the kernel zeroes new pages, as Debian's does, that is a quarter
of the control thread under `rate`, all of it inside `sendmsg`. Copies and checksums are another
quarter to a third. Landfall's own part of a post is under 1% of the hub.

**A chain of records** through eight ranks lost to UCX because of its confirmations. The kernel often wakes
the worker on the control thread's core when the rank is nearly idle, and the worker then waited the
22 us that writing the confirmation takes. A rank that only reacts to messages is now patient. Holding a
confirmation needs the timer, and setting that costs up to 8 us in a virtual machine, so it is kept
running between holds.
