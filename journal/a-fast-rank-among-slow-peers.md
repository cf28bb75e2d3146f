# A fast rank among slow peers

A rank with a fast link that scattered to, or gathered from, many with slow ones got 0.54 to 0.66 of what a plain socket for each gets. The target was 0.9.
No benchmark showed it, so `bench_traffic scatter` and `gather` are new, and are rows of the gate. **Gathers now get 0.89 to 0.98, and scatters 0.95 or more.**

    landfall run -n 25 --link 10gbit -- bench_traffic gather --mbit 300 --tile-bytes 4m --rounds 3

| Gbit/s in three alternating runs, on a quiet host of 32 cores | Before | After | Plain sockets, in all six |
|---|---|---|---|
| Scatter, 24 peers of 300 Mbit/s, three rounds of 4 MiB | 2.92 2.96 2.96 | 6.74 6.83 6.83 | 4.25 to 6.89 |
| Gather, the same | 2.03 2.91 2.93 | 6.31 6.36 6.57 | 7.03 to 7.22 |
| Scatter, 8 peers of 1 Gbit/s, one round of 64 MiB | 4.89 6.46 6.49 | 7.47 7.49 7.55 | 7.37 to 7.82 |
| Gather, the same | 6.47 6.52 6.55 | 7.57 7.57 7.67 | 7.88 to 7.93 |
| Scatter, 16 peers of 250, 400 and 700 Mbit/s, tiles of 1 MiB | 2.15 2.39 2.41 | 3.77 3.80 3.87 | 3.88 to 3.96 |
| Gather, the same | 2.19 2.25 2.32 | 3.88 3.94 3.96 | 4.02 to 4.06 |

The rounds include the first, with its dials. The gather from 24 lasts only 0.35 s, and its three runs gave 0.89, 0.89 and 0.91.

## Causes

The modelled switch of `tests/unit/bulk_star.cpp` showed the same loss once a rank could have a slower link. Its traces showed four causes.

1. Trials began at one peer, and took 30 ms for each doubling. The end of a burst spoiled them, and often halved the number again.
2. No more than 16 peers were served.
3. A sender counted the receivers that waited, or those that it served, but not both. So it stopped at half of them.
4. Where the peers together fill the link, the last few began late and could not fill it.

## The rule

`Breadth` keeps the rate that the link is hoped to carry, which is 10 Gbit/s until it learns better. If peers wait, and each path carries under 0.3 of that for two chunks' times, the number
leaps to what would make up the difference. A leap that gains nothing is undone and lowers the hope, so a rank whose own link is the slow one pays once.

Each change was left out in turn, on 48 random shapes that it was not tuned on: 5 to 44 peers of 0.1 to 1 Gbit/s, hubs of 2 to 25, tiles of 1 to 64 MiB, round trips of up to 1 ms, with and
without priorities and late threads. The figure is the bound over the time, in the model. [The switches and shapes](patches/slow-peers-switches.patch) are kept.

| Mean (worst) | Scatter | Gather |
|---|---|---|
| Before | 0.60 (0.18) | 0.59 (0.16) |
| All changes | 0.91 (0.51) | 0.94 (0.71) |
| No leaps | 0.63 (0.20) | 0.65 (0.16) |
| Only 16 peers, not 128 | 0.77 (0.34) | 0.78 (0.34) |
| Only the waiting peers are counted | 0.85 (0.49) | 0.93 (0.53) |
| The last peers of one priority wait their turn | 0.88 (0.51) | 0.93 (0.71) |
| No rest from trials of fewer | 0.90 (0.51) | 0.93 (0.71) |
| No window of each peer's own rate (**so that was deleted**) | 0.91 (0.51) | 0.95 (0.76) |

## What it costs elsewhere

| Seconds, in the same runs. The hypervisor took up to 19 s in one | Before | After |
|---|---|---|
| `link-out-8x4` | 1.82 1.83 1.86 | 1.80 1.83 1.93 |
| `popular-tiles-8x4` | 1.33 1.40 1.43 | 1.31 1.47 1.50 |
| `incast-7` | 1.31 1.36 1.36 | 1.33 1.34 1.41 |
| `seismic-8x4` | 2.26 2.36 2.40 | 2.28 2.29 2.51 |
| `ranked-fan-out-flows` | 0.75 0.80 0.84 | 0.72 0.74 0.74 |
| `ranked-fan-out-paths` | 0.91 1.35 1.36 | 0.75 0.77 0.77 |
| `busy-sink` | 2.65 2.69 3.00 | 2.67 2.90 2.90 |

`shared-link`, `shallow-port`, `transpose-32`, `path-8x4` and the goodput of `tiles 1x10g-16-busy` were level. That last one's p99 was 0.6 to 2.4 ms before and 0.8 to 5.1 after, too scattered to rank.
On a quieter host, an earlier form with bolder leaps was level in the first five rows.

**`busy-sink` may still lose.** With that earlier form it took 2.89 to 2.96 s against 2.61 to 2.67. A receiver whose threads are late also falls short, and more senders at once hide the pauses:
`tiles 8x10g-busy` rose from 6.3 to 8.3 Gbit/s, and its p99 from 0.6 to 2.0 ms. So where threads wait for cores, a path must now be twice as slow, for 20 ms. The model's four worst shapes are all of
that kind. A cold start can still leap by mistake, and trials must then undo it.

## What failed

| Idea | Result |
|---|---|
| A leap as a larger step of the ordinary trials | 0.5 to 0.98. A false trial of fewer, or of more, ended the hope |
| A sender leaps first, and then trades half of its peers for twice the flows | Under capped flows the urgent receiver got 0.21 of the link. So a sender with priorities tries flows first, which costs it 20 to 30 ms once |
| Judging that trial by the link's rate | Peers that took turns passed for a gain, up to 8 flows and 280 ms. One receiver's own rate is used |
| Letting no further peer in during a trial of fewer | A failing trial on a long path took 0.6 s, and a good one failed |
| Asking for a queue on the path, by TCP's round trip, before a leap | A crowded host shows one anyway, and the model lost up to 0.13 |

## Tiles on paths with jitter: measured, and not mended

| One host, 2 Gbit/s, `--delay-us 500`, stopped a third of the time | Part of plain TCP | Record p99, ms (with no tiles) |
|---|---|---|
| No stalls, one sender; three | 0.94; 0.95 | 7 (2); 9 (1) |
| Stalls of 3 ms | 0.80; 0.88 | 11 (6); 7 (6) |
| Stalls of 8 ms | 0.74; 0.78 | 18 (15); 15 (15) |

Those are single runs of `bench tiles` before the change, on four crowded cores. With three senders and stalls of 3 ms, the quiet host gave 0.80 to 0.88 before and 0.79 to 0.89 after.
So the window does not collapse there. Plain TCP rides out a stall on the 4 MB that it keeps queued, which records would wait behind.

**It does starve in the model, where every packet is held.** With a least round trip of 1 ms and holds of 3 ms, a sender with three receivers uses 0.18 of its link, and 0.07 with holds of 8 ms. With twelve it uses 0.60
and 0.24. The allowance for jitter ends at 4 ms, and beyond that the rate and the window shrink each other. A receiver escapes after about a second, when its probes take the holds for
another program's queue. A sender has no probes, and a receiver with rivals makes none. Whether this is what made tiles take 2.2 s at the p99 on 500 machines is not known.
The next thing to try is a probe at the sender. [A larger bound](window-across-machines.md#also-tried-in-a-few-runs-each) doubled the records' wait.
