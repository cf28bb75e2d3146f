# What the fixes cost

Each entry in [bugs/](bugs) has its own cost. This one has the sum, against the last release. Nothing was tuned.

## Speed

78584e8 and c4b0e15 ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran
nothing else. Its cores waited for their host for at most 2.3 s in any run. Each figure is
`landfall bench SCENARIO --case CASE`, in the order of the runs.

| Scenario and case | 78584e8 | c4b0e15 | Change of the median |
|---|---|---|---|
| `graph seismic-8x4`, s | 2.36, 2.39, 2.38 | 2.61, 2.56, 2.63 | 9% longer |
| `graph record-chain`, s | 1.01, 1.11, 1.04 | 1.05, 1.09, 1.12 | The ranges overlap |
| `tiles 8x10g`, record p99, us | 368, 503, 387 | 520, 578, 470 | 34% longer, and the ranges overlap |
| `tiles 1x10g-16-busy`, record p99, us | 2,045, 1,524, 2,283 | 3,436, 3,632, 3,056 | 68% longer |
| `rate 1k`, thousands of records a second | 448, 494, 436 | 319, 277, 252 | 38% lower |
| `bulk 4m`, GB/s | 8.0, 7.2, 6.9 | 4.4, 4.5, 4.0 | 39% lower |

The figures move from one machine to the next. The same method gave 96aeb23 a chain that was 19% longer, no change in `8x10g`,
and 42% less in `bulk 4m`. It gave c449b94 44% less in `rate 1k`, and 23% less in `bulk 4m`.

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
| The same beside a rank that has died on another host | 4 s | 5.6 s, or [as beside a silent one](../docs/reference/replacing.md#what-happens) |
| A rank that cannot be reached fails `join` after | 6 s | `join_timeout` |

## Formats

The wire is at version 5, and the soname is 0.3. Graph files and prepared parts stay at version 1.
