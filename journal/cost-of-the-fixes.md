# What the fixes cost

Each entry in [bugs/](bugs) has its own cost. This one has the sum, against the last release. Nothing was tuned.

## Speed

78584e8 and 96aeb23 ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran
nothing else. Its cores waited for their host for at most 0.5 s in any run. Each figure is
`landfall bench SCENARIO --case CASE`, in the order of the runs.

| Scenario and case | 78584e8 | 96aeb23 | Change of the median |
|---|---|---|---|
| `graph seismic-8x4`, s | 2.38, 2.27, 2.29 | 2.46, 2.58, 2.42 | 8% longer |
| `graph record-chain`, s | 1.03, 0.93, 0.92 | 1.13, 1.10, 1.02 | 19% longer |
| `tiles 8x10g`, record p99, us | 439, 660, 662 | 483, 399, 493 | The ranges overlap |
| `tiles 1x10g-16-busy`, record p99, us | 1,352, 1,505, 918 | 3,340, 3,778, 3,260 | 2.5 times as long |
| `rate 1k`, thousands of records a second | 655, 475, 421 | 276, 270, 283 | 42% lower |
| `bulk 4m`, GB/s | 8.1, 7.1, 8.6 | 6.0, 4.0, 4.7 | 42% lower |

The likely causes, which I did not separate, are the kernel's copy of each record ([95](bugs/095-bad-record-buffers.md)),
the copy of each tile's chunks ([96](bugs/096-tile-truncated-in-flight.md)), and the end of borrowing a core
([59](bugs/059-borrowing-a-core.md)). Before records went through the kernel, bdd8942's rate was 29% lower than the
release's, in the one pair of runs that its host left alone.

## Availability

| What | Before | Now |
|---|---|---|
| A crash on another host is reported after | No time | About 5.7 s |
| `close` beside a neighbour that has just stopped | It did not wait for that one | Up to 5.6 s |
| Replacing a stopped or unreachable process, without `LANDFALL_EVICT` | | 3 s more |
| A replacement's `join` beside a stopped or cut-off rank | 4 s | Until that rank answers or is replaced, or `join_timeout` |
| The same beside a rank that has died on another host | 4 s | 5.6 s, or [as beside a silent one](../docs/joining.md#replacing-a-rank) |
| A rank that cannot be reached fails `join` after | 6 s | `join_timeout` |

## Formats

The wire is at version 5, and the soname is 0.3. Graph files and prepared parts stay at version 1.
