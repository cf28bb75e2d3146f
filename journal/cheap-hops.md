# Cheap hops, and the waits that are left

Figures are from a quiet virtual machine of 32 EPYC cores with Linux 6.18, in alternating runs, unless marked *busy*. Runs of one chain differ by a tenth there.

## Where a hop of a chain goes

A trace of system calls showed the worker waking on the core of the control thread, every time. My reading is that the kernel takes halted virtual cores for pre-empted ones. So the
worker waits for all that follows the push. Microseconds, in hops whose confirmation was written at once, with tracing on:

| From `sendmsg` until the reader runs | The read | Matching, and two looks at the fault handlers | The wake-up | The confirmation | The timer | Until the worker runs |
|---|---|---|---|---|---|---|
| 17 to 65 | 5 | 11 | 5 to 8 | 33 to 38 | 11 to 15 | 6 to 9 |

| `record-chain` of 6,000 hops, each [switch](patches/hop-switches.patch) alone | Four runs, s | Median us to the push; to the callback |
|---|---|---|
| b12d0ef8 | 0.72, 0.76, 0.79, 0.86 | 80; 102 |
| As it was | 0.79, 0.83, 0.87, 0.89 | 81; 110 |
| Every confirmation may wait | 0.70, 0.72, 0.78, 0.86 | 78; 96 |
| No look at the fault handlers | 0.71, 0.74, 0.81, 0.86 | 76; 96 |
| No wake-up of the sender's engine for its tail probe | 0.82, 0.84, 0.87, 0.88 | 81; 110 |
| No prompt to the scheduler after a post | 0.69, 0.81, 0.85, 0.92 | 80; 106 |
| No weighing of the process's load | 0.71, 0.80, 0.85, 0.91 | 81; 110 |
| All five | 0.69, 0.70, 0.75, 0.89 | 75; 91 |
| An empty job wakes a worker before the read | 0.79, 0.85, 0.87, 0.87 | 96; 113 |
| A cooperating pool | 0.67, 0.79, 0.80, 0.82 | 79; 105 |
| **`sched_yield` after the push** | 0.65, 0.67, 0.69, 0.71 | 80; 90 |
| UCX, asleep | 0.58, 0.64, 0.64, 0.67 | 77; 84 |

What had been lost since b12d0ef8 lies after the push, 3 to 8 us, and not in the engine's way to it. I did not find its commit. The looks at the fault handlers stay, since
they keep a bad buffer from killing a program that has reset its handlers.

One slow reaction in a hundred reset the count by which a sender is [patient](prompt-confirmations.md), so 10 to 18% of a chain's hops were confirmed at once for that reason (*busy*). It now costs 8 of 64.
By itself that took the median to the callback from 90 to 85 us, and the run from 1.14 to 1.06 s, which is within the noise.

## Yielding to the worker

A thread that has yielded waits until the worker sleeps or posts, or else for the kernel's tick, and meanwhile nobody reads. So the control thread yields only after a sleep, for a push of one or two jobs,
in a process that uses under 0.6 of a core. An absence of over 150 us is followed by a rest of 32 times the excess, and up to 4,096 times if that recurs.

| Seconds: median (range) of 3 to 6 runs | Without | With | UCX, asleep |
|---|---|---|---|
| `record-chain`. b12d0ef8 took 1.06 (1.01 to 1.13) | 1.18 (1.04 to 1.22) | **0.98** (0.94 to 1.07) | 0.95 (0.90 to 0.98) |
| `block-chain-16k` | 0.66 (0.64 to 0.72) | **0.535** (0.51 to 0.57) | 0.52 (0.51 to 0.53) |
| `70k` | 0.49 (0.49 to 0.51) | 0.47 (0.43 to 0.49) | 0.53 (0.51 to 0.59) |
| `200k` | 0.52 (0.48 to 0.58) | 0.55 (0.52 to 0.58) | 0.59 (0.57 to 0.63) |
| `1m` | 0.69 (0.67 to 0.69) | 0.66 (0.65 to 0.68) | 0.66 (0.63 to 0.67) |
| `open-chain` | 0.62 (0.61 to 0.65) | 0.59 (0.58 to 0.65) | 0.52 (0.50 to 0.65) |

`lsqr-small`, `urgent-record`, `after-pause`, `shallow-port`, `multifrontal-8x4` and `sweep-8x4` had overlapping ranges with and without it, in three runs each.

**So chains are level with UCX or ahead, and not ahead at every size.** A record reaches the push in 72 us in both systems, and its callback in 81 against 80: that is the switch to a second thread, which a plain queue needs.
Before the yield, twice each, `4m` trailed by 2%, and `200k`, `1m` and `4m` on a path of 2 ms by 4, 6 and 10%. Those were not traced or taken again.

## Early records of 32 KiB

Since they [wait for the window](windows-of-records.md), they filled the early budget: 64 MiB where announcements had taken 28.

| Announce them when | Growth, MiB | Seconds to receive |
|---|---|---|
| Never | 63, 64 | 0.39 |
| The unconfirmed bytes exceed the window's by four shares | 33, 33, and 49 by one share (*busy*). Announcements widen the window, which let more through | 0.44 |
| **Those of the 32 oldest sends that were read and not confirmed come to 512 KiB** | 28.1, 28.5, 29.1, against 28.3 to 28.5 for b12d0ef8 | 0.42, as then |

Shorter records and those with a priority stay eager, since their pulls had been three times slower. `fat --case 32k` stayed at 78 to 95 thousand a second, from 82 to 95.

## The waits of sums, gets and bursts, on a quiet host

One run of each model-made probe.

| What waits | Measured | Target |
|---|---|---|
| A dot product among 5,000 records | 4.6 ms, where urgent sends take 3.8. With priorities, 8.2 and 7.8 | 2 ms: **missed** here, though it is as quick as any message |
| A send behind a get or multicast | 16 and 17 ms, and 15 behind a send | Met |
| Early messages with many priorities | 3.6 s against 3.4 | Met |
| A late channel's store | 456 us a step against 426, in a flat heap | Met |
| A sum beside tasks of 4 s | 0.04 s | Met |
| Records under a cap on each flow | 0.89, and 0.86 in [the first 96 MiB](bugs/overflow-never-began.md) | Met |
| Two racks | 2.2 to 3.6 chains, but that probe names no racks | Not shown |
| Gets of 4 and 8 KiB on loopback | Under 2 times a request and reply. 1.5 to 1.8 *busy* | 1.3: **missed**, and not worked on |
| A burst of 4,000 records, p99 in three runs: idle ranks; a busy receiver; a busy sender | 9, 18, 18; 19, 20, 23; 14, 18, 25 ms | 7.6: **missed**, and not worked on |

The bursts' medians are 5 to 8 ms. Since idle ranks do no better than busy ones, waits for a core are not the main cause, as [I had thought](windows-of-records.md).

## The queue on a long path

A record on a path of 2 ms had waited 3.5 ms behind tiles. That is the window's headroom for jitter, which stands in the sender's queue whenever the path is steady. At 2 Gbit/s, *busy* and twice each:

| Most headroom | A record's median, ms. Alone it takes 1.2 | Gbit/s |
|---|---|---|
| 4 ms, as it is | 4.3, 3.0 | 1.85, 1.87 |
| 0.5 ms | 2.4, 2.4 | 1.75, 1.81 |

So it buys 3 to 5% of the link, and stays. The other 1.2 ms are the window's half a round trip and its slack.
