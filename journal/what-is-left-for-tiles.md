# What is left in `bulk`, `tiles` and `shallow-port`

**These rows still miss their targets, or meet them only on some hosts.** The one change is that a lone peer's trials of flows rest eight times as long after their
first failure, once it has a flow for each mover. It was timed as a switch that did so for every trial from a count above one.
Figures are from quiet virtual machines of 32 EPYC cores with Linux 6.18, unless they say otherwise.

## `bulk`

The roofline is four plain connections with checksums: 7.7 to 9.8 GB/s. The best peer, at 9.4 to 10, spins on four cores at each end and takes no checksum.

A log of the flows showed a trial of one flow, at a third of the rate, two or three times in each run of 0.6 s. Medians and ranges of five alternating runs, in GB/s:

| | `64k` | `256k` | |
|---|---|---|---|
| Before | 7.1 (6.3 to 7.2) | 7.3 (7.3 to 7.6) | |
| Always four flows | 8.1 (7.5 to 8.9) | 7.7 (7.4 to 8.0) | The bound for any rule on trials. Capped flows need more |
| Never one flow above 2 GB/s | 7.5 (7.1 to 7.8) | 7.6 (7.4 to 8.2) | That rate would suit only these cores |
| Never more than four | 7.2 (7.0 to 8.3) | 7.6 (7.0 to 7.8) | |
| **Longer rests** | 7.5 (7.0 to 8.2) | 7.4 (6.6 to 7.6) | Kept |

`4m` took 8.9 to 9.8 before the change, and 9.0 to 10.4 with four flows.

| Also tried | Result |
|---|---|
| [Skipping a narrower trial](patches/rarer-narrowing.patch) where the last moved far less | The modelled window was too slow to narrow after another program's stream had gone |
| Ending such a trial a window sooner | Within the noise |
| Deep sockets, four times the clamp, a window of 3 ms, six movers | Set at random over 36 runs each of `256k` and `4m`, none gained over 4%, with errors of 2 and 4% |

A profile of `256k`, as shares of each end's movers:

| | Cores | The kernel's copy | Checksums | The rest of the socket calls | Their lock and waking |
|---|---|---|---|---|---|
| Sender | 3.2 | 29% | 16% | 36% | 5% |
| Receiver | 2.7 | 31% | 11% | 20% | 12% |

Each control thread takes another half core, of which a quarter is waking workers. So the sender's four movers are nearly full, and the checksum is half of the gap to the peer.

## `tiles` beside busy workers

The roofline is a bare sleeping thread's p99 of 0.09 ms. [The traces](records-under-tiles.md#a-quicker-search-for-the-pace) show where the slow records wait.
The p99 in ms, of four alternating runs:

| | `1x10g-16-busy`, at 9.3 to 9.6 Gbit/s | `1x25g-16-busy`, at 16.6 to 18.2 |
|---|---|---|
| 315b79b | 0.45 0.49 0.68 0.72 | 0.38 0.61 1.03 2.09 |
| With the changes for hubs and heads | 0.72 0.76 0.86 0.94 | 0.41 0.42 1.03 1.10 |
| That, and never more than four flows | 0.43 0.44 0.47 0.48 | 0.80 0.84 0.97 1.15 |
| That with **longer rests** instead | 0.45 0.49 0.55 0.81 | 0.38 1.37 1.75 2.08 |

At 10 Gbit/s, trials of eight flows are most of what lies beyond 78584e8's 0.38 ms, which it had at 8.85 Gbit/s and on another host. The first of them remains.
At 25 the runs scatter too widely to rank, and the kept row's median is the worst. Only a sign that the link is full, and not each flow, could spare that trial.

`1x25g-16-reserved` is bound by the CPU of the emulated link, as plain TCP is at 17.7 Gbit/s. It moved 12.9, 17.0 and 18.5. Always three flows gave
16.2, 17.5 and 17.5, and a fourth mover 16.6, 16.8 and 17.0. So its miss of one point is far inside the noise. The [hub's profile](a-sender-with-many-receivers.md#what-is-left)
is of the same work, and this row has none of its own.

## A shallow port

The link needs 1.26 ms for the 24 blocks, and a deep port takes 1.85 to 1.93. These are from four cores of a crowded host, over 40 exchanges on the shallow port:

| | Times the deep port's time | Recoveries from a loss | Segments sent again |
|---|---|---|---|
| As it is | 1.03 1.06 1.06 1.27 | 3 to 19 | 15 to 112 |
| Every block is pulled | 0.93 1.08 1.12 | 2 to 7 | 4 to 22 |
| CUBIC | 0.84 1.13 | 6, 18 | 28, 90 |

No run had a timeout. So the cost is TCP's fast recovery of what six senders write at once. Pulling avoids most of that, but its median on the deep port was a sixth slower, so it was not kept.
In a profile the movers were idle, and the receiver's control thread spent 37% in reads, 25% in writes and 4% in checksums. The share still does not shrink after a loss.
