# What the fixes cost

Each entry in [bugs/](bugs) has its own cost. This one has the sum, against the last release. Nothing was tuned.

## Speed

78584e8 and bdd8942 ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran
nothing else. Each figure is `landfall bench SCENARIO --case CASE`, in the order of the runs.

| Scenario and case | 78584e8 | bdd8942 |
|---|---|---|
| Time that the machine's cores waited for its host, s | 3.5, 7.6, 0.6 | 31.6, 64.2, 1.0 |
| `graph seismic-8x4`, s | 2.42, 2.52, 2.29 | 3.72, 3.18, 2.46 |
| `graph seismic-2x16`, s | 1.57, 1.71, 1.75 | 1.86, 3.76, 1.69 |
| `graph record-chain`, s | 1.03, 1.38, 1.01 | 1.36, 1.92, 0.99 |
| `tiles 8x10g`, record p99, us | 271, 272, 880 | 443, 464, 397 |
| `tiles 8x10g`, Gbit/s | 9.5, 9.3, 9.6 | 9.5, 9.6, 9.5 |
| `tiles 1x10g-16-busy`, record p99, us | 2,978, 4,351, 1,614 | 4,003, 3,659, 3,522 |
| `tiles 1x10g-16-busy`, Gbit/s | 7.2, 6.1, 7.9 | 6.1, 6.2, 6.6 |
| `rate 1k`, thousands of records a second | 450, 348, 466 | 310, 371, 333 |
| `bulk 4m`, GB/s | 3.0, 5.8, 6.4 | 4.6, 5.1, 5.0 |

The host took much time from the new commit's first two runs, so only the third pair compares like with like. In it
the seismic graph is 7% slower on 8 ranks and level on 2, and the chain is level. The record rate is 29% lower, and
large tiles without a link limit are 22% slower. With every core busy, a record's p99 under tiles has doubled. One pair
is little evidence.

The likely causes, which I did not separate, are the check of each record's pages ([95](bugs/095-bad-record-buffers.md)),
the copy of each tile's chunks ([96](bugs/096-tile-truncated-in-flight.md)), and the end of borrowing a core
([59](bugs/059-borrowing-a-core.md)).

## Availability

| What | Before | Now |
|---|---|---|
| A crash on another host is reported after | No time | About 5.7 s |
| `close` beside a neighbour that has just stopped | It did not wait for that one | Up to 5.6 s |
| Replacing a stopped or unreachable process, without `LANDFALL_EVICT` | | 3 s more |
| A rank that cannot be reached fails `join` after | 6 s | `join_timeout` |

## Formats

The wire is at version 5, and the soname is 0.3. Graph files and prepared parts stay at version 1.
