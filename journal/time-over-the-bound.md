# Where a graph's time over the bound goes

Every benchmark graph comes within 0.5% of its bound over ideal links, so the excess is messaging or
the host. These are `landfall replay --link 10gbit --cores C` on an otherwise idle 32-core AMD EPYC
virtual machine, with the library shortly after commit b894cfe. Each graph ran pinned, free, free,
pinned. The last four columns are of the first pinned run; seconds are summed over all workers.

| Graph | Time over bound, workers free | Pinned | Record p99, ms | Pre-empted, s | Posting, s | Progress cores, busiest rank |
|---|---|---|---|---|---|---|
| seismic-8x4 | 1.34, 1.32 | 1.28, 1.27 | 0.95 | 8.0 | 6.0 | 0.79 |
| seismic-2x16 | 1.20, 1.20 | 1.16, 1.17 | 2.2 | 2.7 | 2.1 | 1.18 |
| compute-8x4 | 1.25, 1.26 | 1.25, 1.25 | 0.86 | 4.6 | 0.8 | 0.76 |
| compute-2x16 | 1.12, 1.12 | 1.08, 1.08 | 1.1 | 2.9 | 0.5 | 1.22 |
| path-8x4 | 1.30, 1.34 | 1.33, 1.37 | 2.5 | 2.5 | 0.7 | 0.69 |
| path-2x16 | 1.24, 1.25 | 1.27, 1.29 | 5.0 | 1.0 | 0.5 | 0.75 |
| link-out-8x4 | 1.03, 1.05 | 1.04, 1.04 | 0.88 | 0.3 | 0.3 | 0.85 |
| link-out-2x16 | 1.06, 1.05 | 1.06, 1.05 | 0.84 | 0.4 | 0.3 | 0.96 |
| link-in-8x4 | 1.05, 1.06 | 1.06, 1.07 | 1.2 | 0.4 | 0.3 | 0.65 |
| link-in-2x16 | 1.06, 1.05 | 1.07, 1.04 | 1.1 | 0.5 | 0.3 | 1.00 |
| depth-8x4 | 1.22, 1.18 | 1.13, 1.14 | 1.4 | 3.5 | 1.8 | 0.97 |
| depth-2x16 | 1.13, 1.13 | 1.12, 1.13 | 129 (4 to 24 in the other runs) | 1.4 | 1.2 | 0.57 |

- **CPU taken from workers** explains the compute-bound graphs. Progress threads take 0.76 of the
  hub's 4 cores in compute-8x4, which alone predicts 1.23, and 1.22 of 16 in compute-2x16, which
  predicts 1.08. On the shaped star that CPU includes the kernel's work for the switch.
- **The path graphs** leave their cores idle for three quarters of the time or more, and their records
  wait longest. The next section traces them.
- **Page faults** (a few thousand a run at most) and **overrun** (1.3% of the work at most) are small.

## Along the critical path

`replay --trace` gives the times of every task and transfer. Walking back from the last task, always to
the input that came last, splits the run into these parts, in ms, at `e1c5389`:

| Graph | Work | Hops at the link's rate | Hops beyond that | Tasks stretched by other threads | From ready to started |
|---|---|---|---|---|---|
| path-8x4 | 1,090 | 92 | 212 | 96 | 8 |
| path-2x16 | 1,067 | 62 | 100 | 60 | 8 |

The guess had been the wake-ups and the round trip of a pull. Those are 0.2 ms of the 1.1 to 1.5 ms that
each hop loses. The rest is an urgent tile sharing the link with routine ones that were granted earlier.
And critical tasks lost 9% of their time to progress threads, on ranks whose other cores were idle.

## What is left on a full rank

The busiest rank of `seismic-8x4` at `aed4c35`, when the run took 1.185 times its bound:

| Part | CPU-ms | Of the bound |
|---|---|---|
| The tasks' work | 7,248 | 100% |
| The scheduler, callbacks, and interrupts that land on workers | 487 | 6.7% |
| The kernel's TCP and the emulated switch, for records | 371 | 5.1% |
| The same for tiles | 170 | 2.3% |
| Matching, copying and checksums | 225 | 3.1% |
| Sleeping and waking | 86 | 1.2% |

Three quarters of that is the kernel's or the scheduler's, and any system that moves these bytes over
TCP pays most of it. That is why half of the best peer's loss is out of reach wherever a peer is also near
this floor. The one large lever is fewer packets. A pause of up to 700 us instead of 350 gained 2 to 3%,
and took the record p99 from 0.70 to 0.97 ms. The limit is 500 us.

## Placing workers

The kernel counts a core that runs only `SCHED_IDLE` threads as idle, so it woke a second worker there
while other cores had nothing to do. Pinning one worker to each core gains up to 6% on compute-bound graphs. It loses about 3% on the path graphs,
presumably because a pre-empted worker can no longer move. `replay` pins when its workers exactly
fill its cores.

The same rule keeps a progress thread where it is: its last core always looks idle, whatever task runs
there. Four remedies were tried. Cells give times the bound in each run, and the median record p99.

| Remedy | `path-8x4` | `compute-8x4` | Record p99 under tiles, every core busy |
|---|---|---|---|
| None | 1.29, 1.30; 2.5 ms | 1.19, 1.26; 0.8 ms | 297, 310, 389 us |
| [Workers at nice 19](patches/nice-workers.patch) | 1.23, 1.24; 2.5 ms | 1.18, 1.18; 1.3 ms | 1,241, 1,488, 1,393 us |
| The same, with a slice of 400 us | | | 1,123, 1,491, 1,485 us |
| All progress threads on one core, whose worker wakes last | 1.24, 1.29; 7.7 ms | 1.18, 1.17; 2.1 ms | |
| None, with larger eager messages | 1.24, 1.24, 1.26; 2.9 ms | 1.12, 1.12; 0.8 ms | |
| **Beside it: wake the worker whose tasks were stretched least** | 1.22, 1.22, 1.23; 2.6 ms | 1.12, 1.12; 0.8 ms | |

Nice 19 gains the most run time, and was nearly chosen for it. But only `SCHED_IDLE` guarantees that a
waking thread pre-empts, and records pay for the difference. On one core, records wait behind the movers'
system calls. The last remedy costs records nothing, and serves the peers as well. One more round of its
`compute-8x4` is left out: the host was disturbed, and every variant took over twice the bound.
