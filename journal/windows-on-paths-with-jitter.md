# Windows on paths with jitter

Landfall led on one quiet host and trailed UCX between virtual machines. A model-made trace found three causes: the window of records
collapsed, records were pulled behind tiles, and blocks were pulled although a pull cost a long round trip.

**Method.** *Machines* are eight virtual ones, with a least round trip of 1 to 1.3 ms, and a hub of 8 cores: medians of four alternating
rounds. *Host* is a quiet host of 32 cores, three runs. *Jitter* there is `--delay-us 500 --stall-us 3000`, which stops each link for a third
of the time. *Crowded* is six cores of a shared host. [One patch](patches/jitter-window-switches.patch) has every switch and the script.

## The window

It allowed two *least* round trips and 1.5 ms, which on the machines was 3.9 ms. TCP's own round trip took 4.4 ms there with the window near its
floor. A narrower window could not shorten that, and only cut the stream into more packets: 45,000 against 32,000, for fewer records.

The last column is the cost. Four ranks keep links of 1 Gbit/s with deep queues and a round trip of 1 ms full, and one record has a high
priority but no urgent channel.

| The round trip that counts | `fat` on machines, thousands a second | `fat` on the host, with jitter | That record's p99, ms, crowded |
|---|---|---|---|
| The least, as before | 57 | 128, 106, 116 | 11, 7 |
| **The usual one, with jitter of up to 8 least ones or 8 ms** | 80 | 186, 183, 189 | 30, 27 |
| The usual one, with no bound | 87 | | 69 |
| The usual one, as measured at the narrowest window | 82 | | 85, 101 |
| The least, judged by the quickest of 8 answers | 64 | 190, 182, 180 | 8, 9 |
| The same, of 32 answers | | 192, 165, 188 | 10, 13 |
| The quickest of 8, and the spread of TCP's round trips | | 188, 188, 188 | 66, 37 |
| No window | 78 | 186, 183, 187 | 99, 112 |
| UCX; ZeroMQ | 61; 67 | | |

The machines' figures from 78 to 87 differ only by noise.

**I expected a rule with no constant, and found none.** The quickest answer tells jitter from a queue, costs nothing, and won on the host.
But the machines' delay *stands*: nine in ten of TCP's round trips took over 3.3 ms. One connection cannot tell such a delay from a queue
that it shares with other senders of records. Each is too small a part of that queue to see its own effect, so all widen until the switch is
full. Measuring at the narrowest window fails for the same reason. So the bound stays, and the choice is for run time: a record that must
not wait has an urgent channel. On a short path the bound is next to nothing, and the window is as before.

With `--delay-us 25` and the same stalls, all the changes took `fat` from 113, 102 and 84 to 180, 156 and 188. Narrowing only at the fourth late
answer in a row gained nothing more: 171, 169, 180.

## Records behind tiles

In the seismic graph, priorities fall with time. Once one record had overflowed, each later one was pulled so as not to pass it, as long as
the pair had any transfer with the movers. Tiles counted, and so did those very records. The puller then served the earlier tile first.

| Option | Result |
|---|---|
| The puller serves records before all tiles | Not built. An urgent sum of 320 KB would wait for a whole backlog of records |
| No overflow while this pair has a tile | Draws level, but another sender's tile holds records up just as well |
| **No overflow while either end moves any tile, and a record follows only bundles** | Kept. The slowest record on machines took 38, 31, 34 and 30 ms, from 30, 417, 464 and 265. UCX: 93, 25, 32, 16 |

On the host the slowest record took 9 to 11 ms at 3 Gbit/s. With jitter it took 14 to 47 ms, and in another series 327 to 598 under the old rules.

**It has a cost.** Ranks of one core that are saturated with records and tiles used to overflow, which left their connections empty. A record of
high priority there, with no urgent channel, now has a p99 of 13, 25 and 12 ms, against 6, 26 and 6. Records that have overflowed before a more urgent
tile comes still wait for it, and get one grant in 16.

A long path also passed for a full connection, up to 45 times in 1.5 s of `fat`. Each overflow ran out of sends before its verdict, and so
was tried again at once. Now a window that still doubles is no sign of a full connection, a trial needs a rate to beat, and one that ends
early has failed if it was slower. Asking the usual gain of 1.4 there cost capped flows on a long path: 76, 74, 72 against 83, 84, 84.

## Blocks on long paths

A block beyond its sender's share was pulled. The share counts bytes until they are confirmed, so a longer path spends it sooner.

| `halo-8x4`, 100 steps, s | Machines | Host, 1 ms | Host, jitter |
|---|---|---|---|
| Before | 0.78 | 0.50, 0.51, 0.50 | 0.61, 0.66, 0.62 |
| Every block waits for the window | 0.65 | 0.43, 0.44, 0.41 | 0.51, 0.51, 0.52 |
| **So it does, if it fits the share and is no part of a stream** | 0.69 | 0.44, 0.44, 0.43 | 0.51, 0.52, 0.51 |
| UCX | 0.64 | | |

The simpler rule would put a record behind a whole backlog of blocks, and let each of 500 senders start with 256 KiB. With a round trip of
1 ms, `incast-7` took 1.39 to 1.49 s against 1.41 to 1.44, and `shallow-port` 5.2 to 6.3 ms against 5.6 to 5.7. On a short path the rule gained nothing.

## The quiet rows

The old rules and the new ran in one build, by a switch. **The host was losing up to five cores to others, so these show only that no loss is
large.** The whole gate was not run, and nothing was timed through C.

| | Old | New |
|---|---|---|
| `fat 150us`; `50us`; `64-peers`, thousands a second | 193, 191; 390, 440; 179, 187 | 195, 199; 337, 475; 181, 192 |
| `fat tiles` | 144, 145, 112, 123, 109, 130 | 121, 133, 110, 119, 123, 128 |
| `rate 1k`; three senders | 741, 705; 933, 1,060 | 702, 716; 995, 954 |
| `capped-records` | 220, 108, 161, 100, 97, 115 | 162, 94, 92, 95, 111, 233 |
| The same, crowded | 96, 98, 98, 132, 97 | 92, 90, 96, 82, 93 |
| `seismic-8x4`; `cg-8x4`; `record-chain`, s | 2.50, 2.29; 2.76, 2.02; 1.16, 1.14 | 2.35, 2.29; 2.93, 1.90; 1.16, 1.16 |
| `halo-8x4` | 1.30, 1.33, 3.05, 2.54, 1.86, 1.66 | 1.40, 1.36, 3.47, 2.29, 2.08, 1.68 |
| `capped-flows` | 0.70, 0.77, 0.81, 0.76, 0.76, 0.76 | 0.72, 0.94, 0.90, 0.82, 0.83, 0.76 |
| The same, crowded, with one worker | 0.87, 0.75, 0.85, 0.80, 0.78, 0.72 | 0.75, 0.76, 0.86, 0.92, 0.73, 0.78 |

`capped-records` may have lost 5%. In the crowded runs of `capped-flows`, the sender reached none of the changed rules.
