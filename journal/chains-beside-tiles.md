# A chain of records beside tiles and long tasks

Figures are from virtual machines of 32 EPYC cores with Linux 6.18, with switches in one build and runs in a random order. The first series was quiet. The second lost 29 to 74 CPU-seconds
to the hypervisor in each part, and is called *noisy*. [The stamps, switches and graphs](patches/chain-trials.patch) are kept. The runner checked every block.

## The problem

A record goes back and forth through tasks of 200 us, all other workers run tasks of 20 or 50 ms, and tiles fill 60 to 80% of the links. `pair` has two ranks of 12 cores, and `trio` three of 10.
`notiles` is `pair` without its tiles, and `bare` is the chain alone. The aim was 1.3 times the bound.

| Times the bound, three runs | `pair` | `trio` | `notiles` | `bare` |
|---|---|---|---|---|
| As it was | 1.91, 2.04, 2.04 | 1.83, 1.94, 1.99 | 1.61, 1.64, 1.65 | 1.52, 1.55, 1.57 |
| A cooperating queue | 2.02, 2.08, 2.14 | 1.98, 2.04, 2.08 | 1.54, 1.54, 1.59 | 1.49, 1.53, 1.53 |
| Shared memory, with no messaging | 1.25, 1.25, 1.29 | 1.25, 1.26, 1.26 | 1.20, 1.20, 1.23 | 1.18, 1.19, 1.22 |

**So with tasks of this length, 1.3 is out of reach here.** It allows a hop of 75 us, and a halted virtual core takes about 50 to wake.

## Where a hop went

Mean microseconds in one traced run each, while the long tasks lasted. Tracing adds about 10. Each stage's stamps were laid beside `sched_switch`, `sched_wakeup` and the packet.

| Stage | `pair` | `trio` | `notiles` |
|---|---|---|---|
| From the task's end to `sendmsg`. A sixth of the posts shared a core with a mover, and went by the control thread | 18 | 22 | 5 |
| TCP | 7 | 6 | 6 |
| The link, and its queue | 32 | 35 | 11 |
| Until the reader runs, mostly on a halted core | 58 | 82 | 59 |
| Until its read returns | 34 | 11 | 11 |
| Matching, to the push | 8 | 7 | 6 |
| Until the callback: behind the confirmation's write, on a second halted core, or behind a mover | 54 | 62 | 53 |
| Until the task begins | 2 | 3 | 2 |
| The task is stretched by other threads | 23 | 31 | 10 |
| All, with what is too small to list; the median hop; the p99 | 254; 190; 1,386 | 288; 181; 1,683 | 174; 166; 295 |

The chain's core is the least busy, so the kernel wakes the control thread there in 70 to 96% of the hops, and movers too. In `notiles` a worker read 95% of the records by a hand-off. It then
wrote the confirmation and gave the engine back, for 51 us, before it ran the callback. My guess had been the link's queue, which is only an eighth of the mean.

## Each change

| Times the bound in two quiet runs; record p99 in ms | `pair` | `trio` |
|---|---|---|
| As it was | 1.86, 1.96; 0.93 | 1.86, 1.87; 0.84 |
| **Movers keep off the chain's core** | 1.77, 1.85; 0.62 | 1.86, 1.91; 0.84 |
| **That, and two flows** in place of four or more | 1.68, 1.70; 0.33 | 1.69, 1.70; 0.35 |
| That, with one flow | 1.71, 1.74; 0.34 | 1.68, 1.72; 0.32 |
| One flow, paced at 94% of the link's known rate | 1.62, 1.68; 0.21 | 1.63, 1.69; 0.24 |
| The first change, and that pace on the usual flows | 1.81, 1.83; 0.89 | 1.87, 1.88; 0.84 |
| The first change, and no long window or deep sockets | 2.04, 2.07; 2.0 | 1.96, 1.98; 1.0 |
| The first change, and the control thread on the chain's core; off it | 1.80, 1.86; 1.84, 1.88 | 1.82, 1.85; 1.83, 1.89 |
| The first change, and every confirmation may wait | 1.72, 1.76 | 1.88, 2.03 |

| `notiles` | As it was | **No hand-offs** | Every confirmation may wait | Both |
|---|---|---|---|---|
| Two quiet runs | 1.61, 1.63 | 1.53, 1.56 | 1.53, 1.57 | 1.47, 1.51 |

The bold ones apply while `ChainWatch` sees a chain. In the noisy series, the three together took `pair` from 2.15, 2.29 and 2.34 to 2.07, 2.15 and 2.18, and `trio` from 2.25, 2.27 and 2.40 to 1.98, 2.17 and 2.25.

These shapes were kept out of the tuning, and ran once the rules were final, on a quiet host.

| Times the bound in three runs; record p99 in ms | Without | With |
|---|---|---|
| The gate's `chain-beside-tiles-2x12` | 1.60, 1.60, 1.66; 0.84 | 1.43, 1.49, 1.57; 0.48 |
| A hub with tiles for two ranks, and tasks of 300 us | 1.60, 1.63, 1.67; 0.81 | 1.53, 1.54, 1.66; 0.44 |
| Two ranks with tiles for a third, and tasks of 50 us | 2.61, 2.62, 2.76; 0.28 | 2.56, 2.63, 2.71; 0.23 |
| Tiles of 256 MiB both ways, and tasks of 500 us | 1.36, 1.39, 1.39; 0.45 | 1.37, 1.39, 1.39; 0.47 |

So two of four gain. In two runs each, `cg-2x16` was level, `seismic-2x16` took 1.52 and 1.53 s against 1.57 and 1.58, and `path-2x16` 1.63 twice against 1.56 and 1.62. I take both for noise.

**Two flows for every crowded stream lost.** They gained on the quiet host: `path-2x16` took 1.47 s against 1.57, and `link-out-2x16` 1.71 against 1.77. But in the noisy series `tiles` gave 7.3 Gbit/s against 9.2 of 10, and 8.2
against 14.8 of 25. No trial widened them, since none runs while a crowded stream has more flows than trials have chosen. Beside a chain, trials now start from two. With that mended for all streams, this deserves another try.

**What it costs.** Beside a chain, the movers' time comes out of the long tasks. On ranks of five cores of a busy Xeon host, the medians of five or six runs went from 1.54 to 1.45 for `pair`, but from
1.50 to 1.58 and from 1.35 to 1.41 for two other shapes, and `notiles` was level. So only a rank of eight cores or more looks for a chain. And the pace of a crowded stream on a path of under 100 us hides the gain of any trial. So under a cap on each flow there, it keeps two flows
where it had three or four: 0.4 of the modelled link against 0.6.

## What is left of a hop

About 150 us, where shared memory has 60 and `bare` 125.

- **The confirmation, 15 us.** A sender is patient only if it reacts within 200 us. A slower reaction could count once the confirmation has come well before the message. But a lockstep swap that then computes would take turns
  until the next prompt test, whose answer is a toss there. So it was left.
- **The queue, 10 us.** The pace that removes it needs the link's rate, and 6% of it.
- **The rest is a halted core, two crossings of the kernel and a switch.** Only spinning avoids the first.

## `path-2x16`, `link-out-2x16`, `seismic-2x16` and bursts: traced, and not mended

| Seconds, two runs | As it is | Two reserved cores | No long window for a crowded stream |
|---|---|---|---|
| `path-2x16` | 1.56, 1.59 | 1.32, 1.33 | 1.46, 1.46 |
| `link-out-2x16` | 1.76, 1.77 | 1.71, 1.72 | 1.78, 1.79 |

- **`path-2x16`** did lose its reserved cores, and with them came the rules for a crowded stream. My reading is that its urgent blocks then share the link with 8 ms of granted routine chunks. Seismic
  [needs that window](the-control-threads-share.md), so I tried ending it only for 20 ms after an urgent block has passed. That gave 1.55 twice, which is within the noise, and was not kept.
- **`seismic-2x16`.** Of the slowest 2% of its records, 81% had been pulled behind tiles, for 7 ms. Since [that ended](windows-on-paths-with-jitter.md), none is, and the p99 is 3.4 ms (noisy). They now wait for turns of 1 to 2 ms at
  each end, during which the control thread runs and does not wait. Two reserved cores gave 1.9 ms on the long graph, so the rest is probably the link's soft interrupts within those turns. That was not shown.
- **Bursts at a rank of 24 cores** (`volleys-fat`) have a p99 of 55 to 59 ms, and a p90 of 5. All of the slowest are in the *first* burst, and wait in the sender's queue. For 50 ms the rank posts 550 records a millisecond and writes 100,
  while its neighbours idle. An engine that is split from the start gives 26 ms, and with 150 ms between bursts of 10,000, 13 against 32. Judging the load after 3 ms and not 10 gave 52 against 49, so it is the first split itself that is slow. I suspect the new threads' and tables' first
  use of memory, and did not trace it.
