# The graph runner

The runner is the yardstick for everything else, so its own choices must not hide or add time.
Commit d575b9c is the first that does the main job from start to finish. Figures are from a shared
32-core AMD EPYC virtual machine on Linux 7.3.

## Bounded memory without deadlock

A send completes only when its receive has, so posting receives late holds the sender's memory too.
Posting all of them early needs memory in proportion to the graph.

| Option | Outcome |
|---|---|
| Admit tasks up to a budget, and force one more whenever the rank is idle | Rejected on paper: an idle producer is forced again and again while its consumer lags, so nothing is bounded |
| Admit in priority order | Rejected on paper: 1,000 independent tile-and-consumer pairs have equal priorities, so every tile comes before any consumer |
| Admit in file order, with sources moved to their first consumer. Go past the budget only while no send is overdue | Chosen |

A send is overdue when its consumer comes before this rank's oldest open task. That consumer needs
nothing more from this rank, so waiting for it is safe and gives memory back. Priorities still order
the admitted tasks, and on the benchmark graphs the window costs under 1% in simulation.

A cap on bulk sends, which the peers need, can deadlock with any look-ahead: the sends in flight may
all wait for receives that depend on one held back. So the send needed first is exempt.

`Dataflow` holds all of this, with no threads, and both the runner and the ideal-link simulation
drive it. A property test and the fuzzer run it with a window of one byte, one receive and one send.

## The ideal link puts records first

The first simulation served links strictly by critical-path priority, and took 1.11 and 1.16 times
the bound on the two seismic graphs. In a compute-bound graph the longest path understates the time
left, so a gradient that nobody needs for 256 steps outranks the halos needed now, and holds them up
for 215 ms. With records ahead of tiles, all twelve benchmark graphs come within 0.5% of the bound.
Carrying priorities to the wire is therefore not enough without a lane for records.

## Page faults

| Filling one 256 MiB block | ms |
|---|---|
| `malloc`, fill, `free` | 170 to 184 |
| A new pool, huge pages | 17 to 18 |
| The same, on memory that this virtual machine had not touched lately | 556 |
| A warm pool | 11 to 12 |

The block needs 215 ms on a 10 Gbit/s link, so `malloc` at both ends costs more than the link does.
The pool is therefore warmed before the clock starts, for every messaging system alike. At first it
warmed its whole budget, which made a long graph of records seem to need gigabytes. Now it warms what
transfers can pin. A small allocation and its release take 10 ns, and a large one 78 ns.

Filling runs at 22 GB/s and checking at 24 to 26 GB/s, against 35 GB/s for `memset`. Both together
take 0.2 us for a record. That is over four times the 5 GB/s that the generator allows, so
non-temporal stores were not tried.

## Preparing 40 million tasks

`landfall generate seismic --ranks 512 --tasks T`, then `landfall prepare --cores 32 --link 25gbit`:

| Tasks | Transfers | Generate | Prepare | Prepare's memory | Parts |
|---|---|---|---|---|---|
| 4 million | 7.9 million | 0.9 s | 2.6 s | 0.5 GB | 0.6 GB |
| 40 million | 79.7 million | 7.9 s | 29 s | 4.9 GB | 5.6 GB: 10 MB a rank, 21 MB a hub |

Generating takes 7.5 MB at either size.

Memory stays level in a run. With 3 million tasks and 6 million records on 8 ranks, each under a tag
never used again, the hub's resident set read 501 MiB at every sample. Of that, 256 MiB are the
buffers of its 65,536 posted receives.

## The runner's own lock

Only workers take it, and for well under a microsecond, so a plain mutex seemed enough. It was not:
with short tasks, workers slept on it and on the pool's, and paid a wake-up each time. A million
tasks of 18 us on one rank of 16 workers, bound 1.10 s, alternating runs on a busy host:

| Lock | Seconds |
|---|---|
| `std::mutex`, and the pool's own | 3.0 to 4.1 |
| The pool under the runner's lock, and 64 tries before sleeping | 1.9 to 3.4 |
| The same, with waiters reading a flag in place of trying | 1.9 to 2.4 |

One rank now tops out near 520,000 tasks a second, whatever the messaging system. Going further would
take a ready queue for each worker, which gives up strict priority.
