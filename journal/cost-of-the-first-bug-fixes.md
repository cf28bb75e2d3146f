# What the fixes of lost data and false statuses cost

d65e4846 and 247a15dc ran in turn on an otherwise idle virtual machine of 32 EPYC cores, with `landfall bench`. On the path of a healthy
message, the fixes up to there add the test of one flag, and one load for each message that a subscription takes.

| Case | Runs of each | d65e4846 | 247a15dc |
|---|---|---|---|
| `fat --case 50us`, k records/s | 10 | 480 (423 to 501) | 477 (463 to 498) |
| The same, in an earlier series | 4 | 514 (493 to 516) | 486 (146 to 493) |
| `rate --case 50k-8-threads`, k messages/s | 4 | 798 (687 to 934) | 911 (753 to 951) |
| `graph --case record-chain`, s | 4 | 1.03 (1.02 to 1.04) | 1.03 (0.93 to 2.31) |

Cells have the median and the range. In the short series the host withheld more CPU from the new code, and 46 core-seconds in its worst run.
That series suggested a loss of 5% on `fat`, and the longer one does not bear it out.

The fixes for [a hub whose link is full](a-hub-whose-link-is-full.md) came later, and change the message path. They were timed in the same way,
four runs each, while the host withheld 3 to 16 core-seconds in a run of 13 s. All ranges overlap. `seismic-8x4` and `rate` may be a little worse,
and need a quieter host.

| Case | d65e4846 | bdb96183 |
|---|---|---|
| `graph --case incast-7`, s | 1.36 (1.33 to 1.37) | 1.33 (1.32 to 1.34) |
| `graph --case ranked-fan-out-flows`, s | 0.81 (0.76 to 0.91) | 0.84 (0.73 to 0.90) |
| `graph --case seismic-8x4`, s | 2.39 (2.27 to 2.41) | 2.42 (2.41 to 2.44) |
| `rate --case 50k-8-threads`, k messages/s | 843 (791 to 853) | 800 (769 to 840) |
| `fat --case 50us`, k records/s | 440 (427 to 465) | 421 (386 to 517) |

A `call` takes about a quarter longer: see [its entry](bugs/reply-to-an-earlier-life.md). Each other fix's cost is in its own entry.
