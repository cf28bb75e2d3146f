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
  wait longest. The likely cause is the time that urgent 512 KiB tiles and records spend behind
  others. That is not confirmed by a trace.
- **Page faults** (a few thousand a run at most) and **overrun** (1.3% of the work at most) are small.

## Placing workers

The kernel counts a core that runs only `SCHED_IDLE` threads as idle, so it woke a second worker there
while other cores had nothing to do. Pinning one worker to each core, and waking the one on the
caller's core first, gains up to 6% on compute-bound graphs. It loses about 3% on the path graphs,
presumably because a pre-empted worker can no longer move. `replay` pins when its workers exactly
fill its cores.

Also tried, twice each on six graphs: nice 19 with `SCHED_BATCH`, pinning only while asleep, both
together, pinning without the nearest-first wake-up, and normal priority. The host was taking CPU
from that machine, and repeats differed by more than the options did, so they remain open.
