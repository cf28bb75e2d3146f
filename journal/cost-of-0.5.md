# What the fixes of 0.5 cost

The gate's seismic jobs take up to 1% longer than before. Two costs stand out. `popular-tiles` takes 6 to 7% longer, which on
8ffd00da is a loss by [the gate's rule](../docs/internals/benchmarks.md#the-gate), though without its two confirming runs.
A commit to a log in a folder takes 4 to 6% longer. Some other medians were worse in both series, within overlapping
ranges, such as `chain-record` by 3 to 4%, the new graph without checkpoints by 2%, and a record's p99 in `tiles-10g`.
No cause was traced, and nothing was tuned.

Each series ran the release, c8457b1c, and a later commit alternately, three times each with no warm-up, on a fresh
virtual machine with 32 cores of AMD EPYC that ran nothing else. A cell has the median and the range, and so all three
runs. No run failed or was left out. A change is that of the median, in bold if the ranges do not overlap. With three
runs a side, one row in ten would be bold by chance.

## With the last fixes, f65e821c

The graph's seed was 90109, and every digest was right. The narrowing of the rule for long queues, the blame after a pause and the last
Slurm fixes came later, and were not timed.

| Figure | c8457b1c | f65e821c | Change |
|---|---|---|---|
| `seismic-8x4-long`, s | 5.82 (5.78 to 5.88) | 5.87 (5.86 to 5.89) | +1% |
| its records' p99, ms | 2.29 (2.26 to 2.43) | 2.29 (2.26 to 2.36) | 0% |
| `popular-tiles`, s | 1.39 (1.35 to 1.42) | 1.32 (1.3 to 1.39) | -5% |
| `chain-record`, s | 0.934 (0.883 to 0.938) | 0.907 (0.903 to 0.927) | -3% |
| `tiles-10g`, record p99, ms | 0.539 (0.463 to 1.4) | 1.13 (0.441 to 2.79) | +110% |
| its Gbit/s | 9.38 (9.32 to 9.55) | 9.55 (9.53 to 9.55) | +2% |
| `rate-1k`, M/s | 0.895 (0.835 to 0.914) | 0.915 (0.884 to 0.954) | +2% |
| `rate-3-senders`, M/s | 0.931 (0.912 to 1.1) | 1.03 (0.971 to 1.13) | +11% |
| `bulk-64k`, GB/s | 7.19 (6.82 to 7.23) | 7.48 (7.17 to 7.95) | +4% |
| Replay without checkpoints, s | 4.5 (4.47 to 4.56) | 4.5 (4.48 to 4.58) | 0% |
| With checkpoints in memory, s | 4.52 (4.49 to 4.57) | 4.5 (4.5 to 4.51) | 0% |
| With checkpoints in a folder, s | 4.53 (4.53 to 4.59) | 4.56 (4.48 to 4.59) | +1% |
| In memory with a kill, s | 5.04 (4.98 to 5.07) | 5.01 (4.94 to 5.08) | -1% |
| In a folder with a kill, s | 5 (4.9 to 5.07) | 5.06 (5.02 to 5.25) | +1% |
| A commit, log in a folder, ms | 4.83 (4.82 to 4.9) | 5.13 (5.08 to 5.15) | **+6%** |
| A commit under `landfall run`, ms | 4.84 (4.82 to 4.84) | 5.07 (5.05 to 5.09) | **+5%** |

## With the new handover, 8487c0cb

The graph's seed was 70109, and every digest was right. Commits, collectives, the adapters and a final commit under `--hosts` were not timed.
In one run on shared cores, two ranks with 200 MB of checkpoint each closed in 4.4 s, against 2.5 s on e26b4656.

| Figure | c8457b1c | 8487c0cb | Change |
|---|---|---|---|
| `seismic-8x4-long`, s | 5.85 (5.83 to 5.87) | 5.92 (5.9 to 6) | **+1%** |
| its records' p99, ms | 2.36 (2.29 to 2.42) | 2.46 (2.33 to 2.59) | +4% |
| `popular-tiles`, s | 1.34 (1.32 to 1.37) | 1.41 (1.39 to 1.46) | **+5%** |
| `chain-record`, s | 0.908 (0.894 to 0.962) | 0.954 (0.947 to 1.12) | +5% |
| `tiles-10g`, record p99, ms | 1.29 (0.886 to 2.44) | 0.934 (0.62 to 1.22) | -28% |
| its Gbit/s | 9.51 (9.23 to 9.53) | 9.41 (9.26 to 9.58) | -1% |
| `rate-1k`, M/s | 0.827 (0.785 to 0.996) | 0.836 (0.781 to 0.838) | +1% |
| `rate-3-senders`, M/s | 1.03 (0.922 to 1.14) | 0.923 (0.902 to 0.985) | -11% |
| `bulk-64k`, GB/s | 7.2 (7.13 to 7.49) | 7.03 (5.38 to 7.75) | -2% |
| `bulk-4m`, GB/s | 9.08 (8.98 to 11.9) | 8.98 (8.93 to 9.89) | -1% |
| Replay without checkpoints, s | 4.57 (4.49 to 4.66) | 4.53 (4.51 to 4.55) | -1% |
| With checkpoints in memory, s | 4.56 (4.53 to 4.67) | 4.56 (4.54 to 4.63) | 0% |
| With checkpoints in a folder, s | 4.56 (4.53 to 4.63) | 4.52 (4.48 to 4.6) | -1% |
| In memory with a kill, s | 5.06 (5.01 to 5.1) | 5.03 (4.99 to 5.05) | -1% |
| In a folder with a kill, s | 5.06 (5.01 to 5.11) | 5.06 (4.96 to 5.16) | 0% |

## With the fixes to routes, 2a3320f4

The graph's seed was 60109, and every digest was right. The collectives were checked only for success. The loss on
`popular-tiles` did not show again. Joins beside a keeper, dropped `Pending`s and a tight `--memory` were not timed.

| Figure | c8457b1c | 2a3320f4 | Change |
|---|---|---|---|
| `seismic-8x4-long`, s | 5.97 (5.86 to 5.97) | 5.74 (5.73 to 5.92) | -4% |
| its records' p99, ms | 2.46 (2.36 to 2.59) | 2.19 (2.13 to 2.33) | **-11%** |
| `popular-tiles`, s | 1.36 (1.35 to 1.38) | 1.36 (1.32 to 1.37) | -1% |
| `chain-record`, s | 0.945 (0.918 to 0.969) | 0.933 (0.932 to 0.956) | -1% |
| `tiles-10g`, record p99, ms | 0.735 (0.624 to 1.7) | 1.03 (0.625 to 4.98) | +40% |
| its Gbit/s | 9.43 (9.4 to 9.56) | 9.4 (9.39 to 9.46) | 0% |
| `rate-1k`, M/s | 0.867 (0.855 to 0.88) | 0.879 (0.845 to 0.884) | +1% |
| `rate-3-senders`, M/s | 1.02 (0.959 to 1.1) | 1 (0.901 to 1) | -2% |
| `bulk-64k`, GB/s | 7.56 (6.41 to 7.92) | 7.33 (7.09 to 7.54) | -3% |
| Replay without checkpoints, s | 4.59 (4.52 to 4.63) | 4.65 (4.59 to 4.66) | +1% |
| With checkpoints in memory, s | 4.53 (4.52 to 4.76) | 4.63 (4.58 to 4.78) | +2% |
| With checkpoints in a folder, s | 4.66 (4.58 to 4.7) | 4.67 (4.62 to 4.74) | 0% |
| In memory with a kill, s | 5.06 (5 to 5.29) | 5.16 (4.99 to 5.25) | +2% |
| In a folder with a kill, s | 5.04 (5.04 to 5.12) | 5.26 (5.05 to 5.27) | +4% |
| A commit, log in memory, ms | 5.06 (4.97 to 5.07) | 4.91 (4.9 to 4.98) | -3% |
| A commit, log in a folder, ms | 4.92 (4.91 to 4.95) | 5.12 (5.06 to 5.17) | **+4%** |
| Barrier, ms | 0.578 (0.512 to 0.595) | 0.555 (0.542 to 0.568) | -4% |
| Allreduce of 8 bytes, ms | 0.54 (0.5 to 0.595) | 0.515 (0.489 to 0.516) | -5% |
| Multicast, ms | 36.1 (34.8 to 37.2) | 37.3 (36.5 to 39.2) | +3% |
| Allreduce of 16 MiB, ms | 45.7 (43.9 to 47.2) | 46.2 (45.8 to 50) | +1% |
| Reduce-scatter, ms | 22.6 (21.1 to 23.1) | 23.6 (23.6 to 24.3) | **+5%** |
| All-gather, ms | 21.1 (20.5 to 21.9) | 22.1 (22 to 22.8) | **+4%** |
| Slowest get of a popular tile, ms | 108 (108 to 110) | 118 (111 to 119) | **+9%** |
| Get of 4 KiB, us | 174 (168 to 178) | 187 (178 to 209) | +8% |

## The later commit, 8ffd00da

This series has the new workloads, the main rows of the gate, and some that had looked worse in the earlier series.
The machine's cores waited for their host for 1 to 11 s in all, in a pass of about a minute.

| Figure | c8457b1c | 8ffd00da | Change |
|---|---|---|---|
| `seismic-8x4-long`, s | 5.852 (5.814 to 5.854) | 5.846 (5.804 to 5.928) | 0% |
| its records' p99, ms | 2.26 (2.23 to 2.46) | 2.23 (2.20 to 2.52) | -1% |
| `popular-tiles`, s | 1.338 (1.333 to 1.355) | 1.419 (1.388 to 1.446) | **+6%** |
| `chain-record`, s | 0.916 (0.906 to 0.944) | 0.946 (0.934 to 0.992) | +3% |
| `tiles-10g`, record p99, ms | 0.882 (0.575 to 1.885) | 0.996 (0.713 to 2.246) | +13% |
| its Gbit/s | 9.50 (9.37 to 9.54) | 9.30 (8.94 to 9.53) | -2% |
| `rate-1k`, M/s | 0.840 (0.835 to 0.860) | 0.826 (0.820 to 0.901) | -2% |
| `rate-3-senders`, M/s | 0.898 (0.888 to 1.029) | 0.921 (0.867 to 1.045) | +3% |
| `bulk-64k`, GB/s | 7.52 (7.32 to 7.66) | 7.55 (7.51 to 8.06) | 0% |
| `shared-link`, Gbit/s | 0.830 (0.789 to 1.015) | 0.931 (0.738 to 1.275) | +12% |
| `shallow-port`, ms | 2.29 (2.11 to 2.31) | 2.21 (2.11 to 2.43) | -3% |
| Replay without checkpoints, s | 4.529 (4.487 to 4.606) | 4.613 (4.508 to 4.617) | +2% |
| With checkpoints in memory, s | 4.553 (4.546 to 4.560) | 4.563 (4.514 to 4.584) | 0% |
| With checkpoints in a folder, s | 4.554 (4.489 to 4.661) | 4.569 (4.521 to 4.599) | 0% |
| In memory with a kill, s | 5.039 (4.988 to 5.107) | 4.949 (4.924 to 5.088) | -2% |
| its pause, ms | 199 (198 to 216) | 200 (196 to 215) | +1% |
| In a folder with a kill, s | 4.987 (4.976 to 5.091) | 5.048 (5.034 to 5.148) | +1% |
| its pause, ms | 198 (194 to 206) | 210 (198 to 213) | +6% |
| A commit, log in memory, ms | 5.026 (4.981 to 5.043) | 4.947 (4.925 to 4.955) | **-2%** |
| A commit, log in a folder, ms | 4.867 (4.834 to 4.905) | 5.129 (5.085 to 5.130) | **+5%** |
| First view, log in memory, ms | 5.3 (3.9 to 6.1) | 6.1 (5.8 to 6.7) | +15% |
| First view, log in a folder, ms | 45.3 (45.0 to 45.4) | 7.9 (7.7 to 9.3) | **-83%** |
| Barrier, ms | 0.542 (0.496 to 0.591) | 0.531 (0.509 to 0.532) | -2% |
| Allreduce of 8 bytes, ms | 0.538 (0.470 to 0.567) | 0.496 (0.484 to 0.535) | -8% |
| One transfer of 16 MiB, ms | 14.44 (14.24 to 14.81) | 14.32 (14.32 to 14.34) | -1% |
| Multicast, ms | 36.4 (35.5 to 38.0) | 36.3 (35.9 to 38.0) | 0% |
| Multicast with a late receiver, ms | 38.1 (38.0 to 38.9) | 38.4 (37.7 to 38.9) | +1% |
| Allreduce of 16 MiB, ms | 45.0 (43.7 to 45.3) | 47.2 (44.1 to 47.4) | +5% |
| Reduce-scatter, ms | 24.0 (22.7 to 24.4) | 23.2 (22.4 to 23.6) | -3% |
| All-gather, ms | 21.4 (21.3 to 21.7) | 22.0 (21.6 to 22.2) | +3% |
| Reduce, ms | 25.3 (25.2 to 27.7) | 26.7 (26.4 to 28.6) | +6% |
| Slowest get of a popular tile, ms | 114.0 (112.3 to 115.7) | 115.1 (113.5 to 115.1) | +1% |
| Get of 4 KiB, us | 180 (175 to 182) | 189 (186 to 195) | **+5%** |

## The earlier commit, e65316f7

This series has the whole gate. Its host was busier: the cores waited for 28 to 50 s in a pass of about two minutes,
and for 98 s in the last pass of e65316f7, which has its slowest kills. The 99th percentiles under tiles say little
here.

| Figure | c8457b1c | e65316f7 | Change |
|---|---|---|---|
| `seismic-8x4-long`, s | 6.082 (5.916 to 6.383) | 6.060 (5.878 to 6.074) | 0% |
| its records' p99, ms | 2.92 (2.65 to 3.60) | 2.79 (2.36 to 2.88) | -4% |
| `seismic-2x16-long`, s | 5.924 (5.723 to 6.343) | 5.780 (5.652 to 5.900) | -2% |
| its records' p99, ms | 2.20 (1.77 to 2.75) | 2.20 (1.48 to 2.46) | 0% |
| `seismic-urgent`, s | 2.278 (2.262 to 2.319) | 2.285 (2.228 to 2.300) | 0% |
| its urgent records' p99, ms | 2.43 (2.16 to 2.65) | 2.56 (1.79 to 2.59) | +5% |
| `cg-8x4`, s | 1.815 (1.774 to 2.173) | 1.822 (1.791 to 1.847) | 0% |
| `cg-2x16`, s | 1.970 (1.940 to 2.279) | 2.000 (1.981 to 2.025) | +2% |
| `multigrid-8x4`, s | 2.034 (1.889 to 2.145) | 1.872 (1.854 to 2.108) | -8% |
| `halo-8x4`, s | 1.318 (1.245 to 1.347) | 1.284 (1.253 to 1.342) | -3% |
| `sweep-8x4`, s | 1.402 (1.373 to 1.456) | 1.377 (1.327 to 1.415) | -2% |
| `tiled-cholesky-8x4`, s | 1.398 (1.393 to 1.438) | 1.383 (1.369 to 1.386) | **-1%** |
| `multifrontal-8x4`, s | 0.977 (0.969 to 1.073) | 0.977 (0.946 to 1.066) | 0% |
| `link-out-8x4`, s | 1.984 (1.910 to 1.999) | 1.912 (1.856 to 1.927) | -4% |
| `popular-tiles`, s | 1.394 (1.353 to 1.409) | 1.494 (1.347 to 1.605) | +7% |
| `chain-record`, s | 1.024 (0.970 to 1.124) | 1.070 (1.044 to 1.201) | +4% |
| `chain-70k`, s | 0.482 (0.479 to 0.497) | 0.501 (0.492 to 0.517) | +4% |
| `chain-200k`, s | 0.498 (0.482 to 0.580) | 0.530 (0.442 to 0.585) | +6% |
| `chain-1700k`, s | 0.685 (0.663 to 0.779) | 0.688 (0.662 to 0.724) | 0% |
| `tiles-10g`, record p99, ms | 2.29 (2.10 to 38.88) | 4.03 (2.76 to 8.70) | +76% |
| its Gbit/s | 8.88 (8.84 to 9.28) | 9.15 (8.89 to 9.20) | +3% |
| `tiles-25g`, record p99, ms | 4.60 (1.93 to 6.67) | 3.81 (3.20 to 9.09) | -17% |
| its Gbit/s | 15.93 (15.80 to 17.27) | 15.99 (15.84 to 16.44) | 0% |
| `rate-1k`, M/s | 0.758 (0.758 to 0.826) | 0.776 (0.716 to 0.840) | +2% |
| `rate-50k`, M/s | 0.907 (0.902 to 0.992) | 0.889 (0.862 to 0.923) | -2% |
| `rate-3-senders`, M/s | 0.902 (0.894 to 0.937) | 0.839 (0.819 to 0.925) | -7% |
| `bulk-64k`, GB/s | 6.66 (6.63 to 7.04) | 6.47 (6.44 to 6.91) | -3% |
| `bulk-4m`, GB/s | 8.98 (8.23 to 9.53) | 10.00 (8.06 to 10.24) | +11% |
| `incast`, s | 1.343 (1.315 to 1.374) | 1.336 (1.312 to 1.337) | -1% |
| `capped-flows`, s | 0.748 (0.746 to 0.787) | 0.718 (0.716 to 0.729) | **-4%** |
| `path-2ms`, s | 0.974 (0.962 to 1.004) | 1.018 (0.948 to 1.028) | +5% |
| `early`, MiB | 28.28 (28.13 to 28.39) | 28.43 (28.05 to 28.52) | +1% |
| `start-512`, s | 0.730 (0.727 to 0.778) | 0.758 (0.704 to 0.791) | +4% |
| `lsqr-large`, ms | 11.34 (10.29 to 12.27) | 11.80 (10.13 to 12.12) | +4% |
| `lsqr-small`, ms | 1.383 (1.349 to 1.448) | 1.306 (1.270 to 1.348) | **-6%** |
| `urgent-record`, p99, ms | 5.27 (3.04 to 7.31) | 3.59 (3.19 to 6.91) | -32% |
| `shared-link`, Gbit/s | 0.797 (0.755 to 0.990) | 0.780 (0.361 to 1.241) | -2% |
| `size-step`, times | 1.040 (1.024 to 1.180) | 1.033 (1.030 to 1.113) | -1% |
| `after-pause`, ms | 5.92 (5.85 to 6.81) | 6.38 (5.81 to 6.47) | +8% |
| `shallow-port`, ms | 2.23 (2.21 to 2.42) | 2.48 (2.23 to 2.53) | +11% |
| Replay without checkpoints, s | 4.588 (4.572 to 4.685) | 4.679 (4.615 to 4.812) | +2% |
| With checkpoints in memory, s | 4.623 (4.568 to 4.742) | 4.645 (4.616 to 4.788) | 0% |
| With checkpoints in a folder, s | 4.580 (4.553 to 4.768) | 4.840 (4.596 to 5.293) | +6% |
| In memory with a kill, s | 5.192 (4.961 to 5.234) | 5.317 (5.135 to 5.834) | +2% |
| its pause, ms | 217 (206 to 222) | 245 (202 to 283) | +13% |
| In a folder with a kill, s | 5.135 (4.882 to 5.255) | 5.423 (5.181 to 5.995) | +6% |
| its pause, ms | 216 (202 to 227) | 235 (214 to 305) | +9% |
| A commit, log in memory, ms | 4.901 (4.882 to 4.998) | 4.902 (4.896 to 4.926) | 0% |
| A commit, log in a folder, ms | 4.872 (4.871 to 4.895) | 5.086 (5.002 to 5.098) | **+4%** |
| First view, log in memory, ms | 6.8 (5.8 to 7.7) | 6.7 (6.3 to 8.9) | -1% |
| First view, log in a folder, ms | 45.9 (26.2 to 46.3) | 8.6 (6.3 to 11.2) | **-81%** |
| Barrier, ms | 0.530 (0.452 to 0.627) | 0.574 (0.556 to 0.623) | +8% |
| Allreduce of 8 bytes, ms | 0.583 (0.577 to 0.595) | 0.595 (0.557 to 0.603) | +2% |
| One transfer of 16 MiB, ms | 14.78 (14.32 to 14.95) | 15.23 (14.87 to 15.31) | +3% |
| Multicast, ms | 40.0 (36.8 to 40.4) | 41.6 (38.8 to 42.1) | +4% |
| Multicast with a late receiver, ms | 42.4 (38.1 to 42.5) | 42.9 (41.0 to 43.3) | +1% |
| Allreduce of 16 MiB, ms | 48.0 (46.3 to 49.9) | 49.4 (48.3 to 51.0) | +3% |
| Reduce-scatter, ms | 25.5 (23.5 to 29.4) | 24.9 (24.6 to 25.2) | -2% |
| All-gather, ms | 23.1 (21.3 to 25.6) | 24.0 (23.1 to 25.8) | +4% |
| Reduce, ms | 29.1 (26.1 to 33.1) | 31.1 (28.1 to 32.2) | +7% |
| Slowest get of a popular tile, ms | 120.6 (114.4 to 120.7) | 124.8 (116.5 to 133.5) | +3% |
| Get of 4 KiB, us | 223 (190 to 239) | 224 (205 to 239) | 0% |

In both series, the replay's largest rank peaked about 5 MiB higher, at 2,133 MiB without checkpoints.

## Method

All commands ran in each commit's own checkout, with its own programs.

**The gate.** It checks every payload. One record for all passes makes it compare digests and residuals between the
commits too.

```sh
bench/gate . --runs 0
bench/gate . --runs 1 --no-build --no-floors --record ../gate.json
```

**Checkpoints and kills.** The graph has a new seed. Its hub has twice the others' work, and its blocks range from
4 KiB to 256 MiB. Every digest equalled that of the release on one rank.

```sh
landfall generate seismic --ranks 8 --tasks 400000 --seed 50109 > graph.csv
landfall replay graph.csv --json --no-simulate --ranks 1
landfall replay graph.csv --json --no-simulate --cores 4 --link 10gbit --checkpoint-every 0.5
```

The other rows have `--checkpoint-every 0`, or add `--checkpoint-dir` with an empty folder on the local disk. A run
saved six to eight checkpoints. For a kill, rank 2 got `SIGKILL` at the second `saved` line. The pause lasts from
then until the line that says that the ranks go on.

**Commits.** Eight processes of rank.cpp ran on loopback, under
`landfall keeper --port N` with a hosts file, or under `landfall keeper DIR`. Each was given `view`, then
`commit 1 500 64`, then `view`, which had to report commit 500 on every rank. The figure is the mean of those 500.

**Collectives and the store.** The programs are in [bench/layers](../bench/layers). A run's figure is the median of
its warm rounds.

```sh
landfall run -n 8 --cores 4 --link 10gbit -- bench_collectives --mib 16 --rounds 15
landfall run -n 8 --cores 4 --link 10gbit -- bench_store popular --mib 64
landfall run -n 2 --cores 4 -- bench_store small
```

`bench_store` checks every block. `bench_collectives` got two more lines, outside the timed part: the root filled the
plain multicast's tile with a new pattern in each round, and every rank compared it. Its other operations were checked
only for success, and not for their values.

## Not measured

- Commits after f65e821c, and after e65316f7 the gate's other rows.
- Each fix by itself.
- Separate machines, a network file system, and checkpoints or commits on more than eight ranks.
- Recovery from a stopped rank, a lost host or a lost keeper, and a job that resumes from a folder after it has ended.
- The adapters, the C interface, the floors and the peers.
