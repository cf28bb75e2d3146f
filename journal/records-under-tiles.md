# Records under tiles, with every core busy

A record under one sender's tiles had a p99 of 4 to 6 ms on ranks of 16 busy cores, and the link was 83 to 90% full. The link is now
over 90% full, and the p99 is 0.8 ms in the median run. **The worst runs miss the target of 1 ms, and 78584e8 had 0.38.**

Unless it says otherwise, a figure is from a virtual machine of 32 EPYC cores with Linux 6.18 that ran nothing else. A second host had Linux 7.3 without
`DELAY_ZERO`, where a thread that sleeps in debt wakes with credit. So wake-ups differ between the two.

## The trace

[The tools](patches/trace-records.patch) lay each record's stamps beside `sched_switch`, `sched_wakeup` and its packet. A fifth of all records took over 1 ms
at 10 Gbit/s, and only 4% at 25. Mean microseconds of those slow records, in one traced run at 10 Gbit/s:

| Where | us |
|---|---|
| Not written alone, but with later records. In a trace on the second host, such records were behind a poster that had lost its core in the express lane | 906 |
| The receiver's control thread, pre-empted by `ksoftirqd` | 499 |
| Either control thread asleep: an offer to a worker, or a held lane | 549 |
| The receiver's control thread, pre-empted by a worker | 166 |
| Woken, and not given the core. Over half of that just after its last turn | 269 |

The main cause is not EEVDF. With deep sockets behind a window clamp, a queue stands in the shaper, and each acknowledgement releases the next packet.
That chain runs in soft interrupts on one core, and any thread that sends a packet may inherit it. A typical slow record saw the control thread run for
2 ms, which is the kernel's limit for one round, then lose its core to `ksoftirqd`, and then wait for the tick. At 25 Gbit/s the senders are too slow for a queue to
stand. A real card ends the chain at the wire, so part of this belongs to the emulated link.

Two smaller causes: three flows divided a wire limit of 128 KiB, and Linux wakes a reader for each packet that fills its window, whatever `SO_RCVLOWAT`
says. And tiles of 256 MiB send the engine no notice for 0.1 s, so reads were offered to workers for 0.8 ms.

## What changed, and each part by itself

`1x10g-16-busy`, sorted. Rows with three runs had one in each of three rounds. They were taken with switches, shortly before the final form.

| | p99, ms | Gbit/s | p50, us |
|---|---|---|---|
| 5e89ab3 | 4.5 4.5 4.6 5.3 5.4 6.0 | 7.8 to 9.1 | 180 |
| **As kept** | 1.6 2.1 2.4 2.6 3.9 4.3 | 9.5 in all | 83 |
| That with 256 KiB of wire for each flow | 1.4 1.4 1.9 2.0 2.9 3.0 | 9.2 to 9.5 | 80 |
| Posters never write while crowded | 2.2 2.3 2.9 3.2 4.0 4.7 | 9.3 to 9.5 | 105 |
| That without pacing | 8.9 11.6 13.1 | 9.1 to 9.4 | 1,120 |
| That without keeping the movers apart | 4.6 4.7 7.4 | 9.2 to 9.5 | 116 |
| That without the movers' prompts | 3.7 3.7 3.7 | 9.4 to 9.6 | 109 |
| That with three movers, not four | 0.8 1.7 2.2 | 9.5 to 9.7 | 90 |

| | 5e89ab3: p99 in ms, at Gbit/s | Now |
|---|---|---|
| `1x25g-16-busy` | 3.0 to 3.7, at 14.8 to 16.7 | 1.7 1.8 2.6, at 15.9 to 18.0. Three movers give 13.9 to 14.8 |
| `1x10g-16-reserved` | 0.37 0.85 2.6, at 8.6 to 9.7 | 0.19 0.22 0.70, at 9.4 to 9.7 |
| `1x25g-16-reserved` | | 0.11 0.19 0.24, at 15.9 to 18.4 |

With two reserved cores, the old detector took the movers' own turns for lateness and made the sockets deep. The new one reads the run-queue waits, and leaves such ranks alone.

256 KiB for each flow looks better here, but lets the queue reach 440 us in `Window.FillsALinkWithAShortQueueWhileThreadsWaitForCores`, whose limit is 300.

A socket that has once been paced keeps TCP's own pacing until it closes. Ranks that share their cores with other processes no longer get deep sockets.

## What failed

| Tried | Result |
|---|---|
| Blaming the offers to workers | Turning them off alone left 6.1 ms |
| Cores of their own and prompts, without pacing | 3.5 ms. Prompting by a change of affinity was no better than by a change of slice |
| Movers in `SCHED_BATCH`, or with slices of 3 ms | 7.5 and 7.8 Gbit/s, and a longer tail |
| One deep flow; BBR in place of pacing | 4.2 Gbit/s; 4 ms at 8.3, both on the second host |
| A fixed pace 8% above the link | 4.3 ms, where one 2.5% below gave 1.1 to 3.6 on the second host. So the rate must be found closely |
| A first cut to the rate so far, and slow growth | It stuck at 5.5 Gbit/s for 0.3 s |
| The best rate as the sum of each flow's | It read 12.6 Gbit/s, and its floor kept the limit above the link |
| Crowding judged by the movers' waits alone | It was true on idle cores too, and halved `bulk 4m`. Other threads must now use half of the cores |
| Deep sockets for a peer that is alone for a moment | Suspected of costing `busy-sink` 4%: 2.90 2.91 2.94 s against 2.79 2.79 2.83. A stream must now have lasted 20 ms. **That cure is unmeasured**, and the prompts are the other suspect |
| Deep sockets for any crowded sender | `link-out-8x4` took 1.86 1.93 2.02 s against 1.89 2.06 2.12. Too noisy to keep, and worth repeating |

Crowding left `seismic-8x4`, `halo-8x4` and `tiled-cholesky-8x4` level.

## A quicker search for the pace

The first 50 ms of a stream were unpaced, and each probe made a queue for 12 ms in 200. Both are over 1% of the records. Steps are now of 2 ms, a queue is drained at once, and probes are about 0.3 s apart.
A trace also showed a receiver whose control thread slept or waited while nothing prompted it. So crowding no longer needs the movers themselves to wait.

Single runs with [switches](patches/tile-trials.patch), in each of which the hypervisor took up to 0.6 CPU-seconds. The p99 in ms, at Gbit/s:

| Each row adds to the last | `1x10g-16-busy` | `1x25g-16-busy` |
|---|---|---|
| 244ea65, on another such host | 2.8 at 9.5 | |
| The quicker search | 1.64 at 8.7, 1.17 at 9.0 | 1.75 at 15.8 |
| Crowding without waits (**kept**) | 1.00 at 9.1, 0.78 at 9.5 | |
| No trials of more flows. Not kept, since capped flows need them | 1.32 at 9.4, 0.68 at 9.4, 0.55 at 9.3 | 1.65 at 17.2, 1.79 at 16.1 |
| Three flows | 3.05 at 9.3, 0.60 at 9.4, 0.67 at 9.4 | |

78584e8 had 0.38 ms at 8.85, by [taking a worker's core](borrowing-a-core.md). A bare sleeping thread with no tiles has 0.14.

A first form started from the shallow sockets' rate, and took every queue for the link's limit. Under a busy hypervisor it fell to 6.7 and 7.4 Gbit/s. A stall leaves a queue too, but the rate is then well under the limit, so only a queue at the limit cuts it.

What is left, as mean microseconds of the slowest 2 to 2.5% in one trace each:

| Where | 10 Gbit/s | 25 Gbit/s |
|---|---|---|
| Behind a poster that lost its core in the express lane, to a mover or to `ksoftirqd` | 202 | 1,322 |
| The receiver's control thread waits for its core | 188 | 247 |
| On the wire | 117 | 17 |

## Posters beside a mover

At 25 Gbit/s the sender's movers are bound by CPU, and keep a core for a whole tick. So a poster on a mover's core now leaves its records to the control thread. Alternating runs on a quiet host:

| p99 in ms, at Gbit/s | Without | With (**kept**) |
|---|---|---|
| `1x25g-16-busy` | 1.11 1.48 1.78, at 15.8 to 16.8 | 0.64 0.80 1.13, at 16.9 to 18.0 |
| `1x10g-16-busy` | 0.43 0.55 0.72, at 9.1 to 9.6 | 0.51 0.80 1.03, at 9.3 to 9.5 |

At 10 Gbit/s it adds 15 us to the median, and may lengthen the tail. No graph was timed with it.

## What to try next

- Keep posters out only beside a mover that seldom sleeps, and time the graphs on four cores, where most cores have a mover.
- Skip a trial of more flows while pacing shows that the link is full. They are [now rarer](what-is-left-for-tiles.md#tiles-beside-busy-workers).
- The urgent record on ranks of one core, and the price of two reserved cores, were not worked on.
