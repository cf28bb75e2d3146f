# What the fixes cost

Each entry in [bugs/](bugs) has its own cost. This one has the sum, against the last release. Nothing was tuned.

## Speed

78584e8 and c449b94 ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran
nothing else. Its cores waited for their host for at most 1 s in any run. Each figure is
`landfall bench SCENARIO --case CASE`, in the order of the runs.

| Scenario and case | 78584e8 | c449b94 | Change of the median |
|---|---|---|---|
| `graph seismic-8x4`, s | 2.39, 2.27, 2.28 | 2.51, 2.50, 2.48 | 10% longer |
| `graph record-chain`, s | 0.96, 0.94, 0.92 | 0.96, 1.04, 0.91 | The ranges overlap |
| `tiles 8x10g`, record p99, us | 376, 326, 244 | 492, 621, 435 | 51% longer |
| `tiles 1x10g-16-busy`, record p99, us | 2,146, 1,818, 1,044 | 3,647, 3,370, 3,060 | 85% longer |
| `rate 1k`, thousands of records a second | 648, 539, 493 | 289, 304, 331 | 44% lower |
| `bulk 4m`, GB/s | 8.0, 7.1, 5.9 | 5.5, 5.6, 4.7 | 23% lower |

The figures move from one machine to the next. The same method gave 96aeb23 a chain that was 19% longer, no change in `8x10g`,
and 42% less in `bulk 4m`.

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
