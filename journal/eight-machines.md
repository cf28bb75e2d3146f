# The new window and heads on eight machines

Shaped links on one host chose these designs, so they were checked once on separate virtual machines:
8 of 8 cores, with tunnelled links and round trips of about 3 ms. The tunnels use the ranks' cores, and runs
vary a lot. Seconds, three alternating runs, at `a579f4a`. "Before" is `feec54c`, and UCX sleeps and has a lane for
records.

| Graph | Now | Before | UCX |
|---|---|---|---|
| `seismic-8x4`, with 8 workers | 7.43, 7.70, 8.66 | 9.07, 9.58, 10.95 | 11.54, 11.47 |
| Its record p99, ms | 18, 20, 27 | 12, 17, 14 | 27, 16 |
| A chain of 400 blocks of 200 KB | 2.41, 1.88, 1.94 | 4.56, 4.04, 3.58 | 1.67, 1.63, 1.66 |
| `ranked-fan-out` | 3.46, 3.37, 3.20 | 7.49, 6.98, 7.39 | 3.41, 3.59, 2.83 |
| `transpose` on 8 ranks | 0.162, 0.151, 0.138 | 0.287, 0.237, 0.264 | 0.109, 0.111, 0.095 |

UCX's third seismic run was cut off by the time limit of the whole series. The old build's tasks still read the CPU clock.
The seismic graph's records wait longer than before, perhaps behind heads and more flows in the tunnels. That was
not profiled.

An earlier look, on 8 machines of 4 cores at `6c27238`, gave no gain on the seismic graph (7.04 s against 7.03, and
UCX 6.85, one run each) or on an incast (3.9 to 4.6 s against 3.5 to 4.4, and UCX 3.6 to 4.9).
