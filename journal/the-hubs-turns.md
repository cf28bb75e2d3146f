# What the hub of the main job paid for each turn

Figures are from quiet virtual machines of 32 EPYC cores with Linux 6.18. Every digest agreed.
[The switches and scripts](patches/hub-and-solver-trials.patch) are kept.

## The problem

Both seismic rows were behind 78584e8, and my guess was that each message had become dearer. It had not. CPU-ms of the hub of
`seismic-8x4` in one scheduler trace each, of which 7,260 are the tasks' work. The last row is from a second host.

| | Workers | Control thread | Movers | Its `sendmsg` calls | Its sleeps |
|---|---|---|---|---|---|
| 78584e8 | 7,900 | 1,013 | 553 | 9,305 | 1,032 |
| 244ea65 | 7,926 | 1,032 | 701 | 10,491 | 1,312 |
| One turn for each pause | 7,945 | 868 | 699 | 6,016 | 1,316 |
| 422f877, with [longer chunks](what-tiles-cost-a-busy-rank.md) and the cuts below | 7,754 | 886 | 500 | 6,135 | 1,375 |

So the movers were the whole difference. But both versions wrote eight or nine times for each pause, to four peers. A turn stopped
reading at 128 KiB, and the turn that read the rest wrote to every peer again. The turn after a pause now reads up to 1 MiB.

## Each change

| `seismic-8x4` on the first host (floor 2.09) | Median, s | Range of six |
|---|---|---|
| 78584e8 | 2.32 | 2.29 to 2.38 |
| 244ea65 | 2.37 | 2.34 to 2.43 |
| **One turn for each pause** | 2.34 | 2.29 to 2.35 |
| That, and every pause 1 ms | 2.34 | 2.29 to 2.38 |
| That, and every pause 2 ms, beyond the promise | 2.40 | 2.32 to 2.45 |

Two cuts on the workers were only profiled, and together. On two ranks of two cores of a busy host, the runner's share went from 160 to 122 CPU-ms,
the library's on workers from 98 to 76, and the control thread's own code from 252 to 193, which includes the change above.

- `__builtin_prefetch(p, 1)` compiles to a read prefetch without `-mprfchw`. Operations are now fetched for writing, also as they are allocated.
- The runner kept a heap of open sends, which grew behind each slow tile. Their order is known beforehand. The peers gain from this too.

| At 422f877, on the second host | Seconds | Floor |
|---|---|---|
| `seismic-8x4` | 2.22, 2.26, 2.26 | 2.07 |
| Only a poster on the control thread's core reads its CPU clock (not kept) | 2.23, 2.24, 2.26 | |
| On `ThreadPool`, with `Seating` | 2.27, 2.30 | |
| On oneTBB | 2.39, 2.46 | |
| `seismic-8x4-long`; with that rule for the clock | 5.99; 5.79 | 5.40 |

The rule can save 30 CPU-ms of the short graph at most, so the last row's difference is probably noise.

## Reserved cores are not what `seismic-2x16` lost

| Three runs, with record p99 in ms | First host, 244ea65 | Second host, 422f877 |
|---|---|---|
| 78584e8 | 1.56 to 1.62; 2.7 | |
| Two reserved, the default | 1.59 to 1.61; 2.0 | 1.63 to 1.71; 2.9 |
| One | 1.59 to 1.64; 4.4 | 1.60 to 1.62; 5.2 |
| None | 1.62 to 1.74; 4.7 | |

With none, the workers idle for longer than the two cores would give them, so lending the cores was not built. The second column has the long window
under a backlog, which saves only the movers' CPU. It is now off where they have a core of their own. **That is unmeasured.**

## `Seating` in `ThreadPool`

[It](patches/seating-in-the-pool.patch) took an iteration of `lsqr-small` from 1.21, 1.30 and 1.30 ms to 1.30, 1.35 and 1.40, so it was taken out again.
A move probably costs more than such a short task waits.

## What to try next

- `Seating` only for workers whose recent jobs were long.
- A profile of the hub on oneTBB, which loses twice what `ThreadPool` does.
- Why records wait 4.7 ms on `seismic-2x16` with no reserved core, where they waited 2.7. Sixteen workers would need 1.31 s.
- Operations and table entries in huge pages. The control thread's own code is still 230 CPU-ms beside its copies and checksums.
- An urgent record inside the graph was not measured. It ends its sender's pause, but not its receiver's.
