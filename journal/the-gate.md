# The gate

## The problem

The fixes between 78584e8 and 0238eb5 made the main job 7 to 9% slower and halved the record rate, and
nobody saw it until they were all in. An earlier rewrite was measured once, at its end, and was lost.
So one command had to compare two versions on everything, quickly enough to run at each merge.
[docs/gate.md](../docs/internals/benchmarks.md#the-gate) says how to use it.

## How to run an old version

| Option | Verdict |
|---|---|
| Load it as a module under today's scenarios, as `bench/build-earlier` does | It forces today's headers on the old sources, needs the peers installed, and cannot see a change to the graph runner. Today's launcher would also have to start an old library |
| Copy today's `bench` folder over the old tree | It uses the launcher's and the runner's private headers, which change |
| **Each version's own `landfall bench`, and new rows as programs on the public interface** | Chosen. The programs are built against each version and started by its own launcher |

## Telling a loss from noise

With three runs each and no real change, the new runs are all worse than the old ones once in 20. Over 33
figures that would fail most gates. So the medians must also differ by a share that is set for each
figure, and a row that seems lost gets two more runs.

## The floors

The shared-memory floor comes from [the unshipped work](unshipped/the-floor.md), which found it too high for the seismic
graph. That graph is bound by its hub's cores, so its floor is the hub's work plus plain TCP for its bytes.
LSQR comes from the same work, without its MPI and oneTBB versions.

## The baseline of 0238eb5

A quiet virtual machine of 32 EPYC cores, in three alternating passes of 62 s, and 38 s for the floors. 3e7d17c has
the first fixes after 0238eb5 and no work on speed, so its column also shows the noise. No figure got a verdict, and every
digest agreed.

|Median, worst|0238eb5|3e7d17c|Floor|
|---|---|---|---|
|seismic-8x4-long, s|6.52 6.71|6.63 6.66|5.54|
|its p99 ms|3.77 4.06|3.90 3.90|-|
|seismic-2x16-long, s|6.24 6.42|6.38 6.43|5.62|
|its p99 ms|3.70 3.74|3.74 4.26|-|
|cg-8x4, s|2.59 2.65|2.73 2.97|1.31|
|cg-2x16, s|2.90 2.93|2.73 2.92|1.54|
|multigrid-8x4, s|2.31 2.34|2.29 2.41|1.20|
|halo-8x4, s|1.60 1.68|1.58 1.66|1.04|
|sweep-8x4, s|1.54 1.61|1.59 1.62|1.12|
|chain-record, s|1.01 1.03|0.976 1.17|0.477|
|chain-70k, s|0.652 0.653|0.607 0.680|0.228|
|chain-200k, s|0.615 0.674|0.619 0.689|0.367|
|chain-1700k, s|0.800 0.804|0.778 0.820|0.551|
|tiles-10g, p99 ms|3.20 3.79|3.12 3.88|2.34|
|its Gbit/s|6.89 6.63|6.89 6.14|9.88|
|tiles-25g, p99 ms|2.29 3.50|3.52 3.59|0.394|
|its Gbit/s|8.27 8.27|9.00 8.83|9.13|
|rate-1k, M/s|0.284 0.283|0.262 0.254|1.77|
|rate-50k, M/s|0.258 0.248|0.258 0.235|2.33|
|bulk-64k, GB/s|2.85 2.43|2.52 2.39|7.86|
|bulk-4m, GB/s|5.29 5.21|5.73 5.04|10.0|
|incast, s|1.36 1.38|1.34 1.46|1.22|
|capped-flows, s|0.767 0.778|0.714 0.834|0.584|
|path-2ms, s|1.14 1.16|1.13 1.14|-|
|early, MiB|27.1 27.1|28.6 28.6|-|
|start-512, s|0.700 0.711|0.686 0.751|-|
|lsqr-large, ms|11.0 11.4|11.4 11.5|-|
|lsqr-small, ms|1.72 2.56|1.71 1.94|-|
|urgent-record, p99 ms|62.4 72.6|68.5 78.1|-|
|shared-link, Gbit/s|0.277 0.252|0.637 0.310|0.865|
|size-step, times|1.56 1.56|1.54 1.59|-|
|after-pause, ms|16.5 16.8|16.9 17.0|4.75|
|shallow-port, ms|3.02 3.22|3.05 3.29|2.27|

The floor of 9.13 Gbit/s on the 25 Gbit/s link is too low, and would flatter: one plain connection is bound by its one
thread there. That floor now uses four.

## What failed

The very first run, of 78584e8 against 0238eb5, landed on a busy hypervisor. The cores together waited for it for 1.3 to 3.3 s
in every second. `seismic-8x4-long` took from 7.6 to 12.6 s, and the floor of `cg-8x4` came out above its run time. The gate found the
loss in record rate and gave no verdict on the seismic graphs, but it also reported two gains on `tiles` that are the opposite of what a quiet
host shows. So it now prints how many cores it lost.

Two rows were too mild in that run to show the faults that they stand for, and have changed since:

| Row | First form | Now |
|---|---|---|
| `urgent-record` | One sender, on two cores: a p99 of 3 to 11 ms | All to all among four ranks of one core: 62 ms in one run |
| `size-step` | Only round trips: no step above 1.2 | Also 32 messages at once, which finds the step at 8 KiB |

## All the work on speed together, at 581623f

[The table](#03-and-dd6ff47) has no verdict of a loss, and every digest agreed.

- The first pass of 0.4 waited for the hypervisor for 24 s in all, and the other two for under 1 s. That pass has the worst runs of most
  graphs, so `seismic-2x16-long` got no verdict.
- `seismic-8x4-long` takes 1.15 times its floor, where the aim is 1.08. An earlier run of 78584e8, on another host, took 6.03 s. The two
  have not been run side by side, so this row may still be behind it. The same goes for `rate-1k` and `rate-50k`.
- A record's p99 under tiles rose by a quarter at 10 Gbit/s, which is within that figure's noise of 30%. But all three runs were
  worse than all three of 0238eb5, so it is probably real. The link is a third fuller. It has not been traced.
- The loss on `capped-flows` that a noisy host had shown did not appear.

The main job also ran on 512 and on 1,000 ranks in namespaces, at fc95fa0, three times each: 400,000 tasks, `--block-scale 0.1`, links of
10 Gbit/s and one worker. Each run gave the digest of one process, `e0b6e4351145d9b1` and `42c4f05c7665dcc4`. With set-up, they took
11 to 12 s and 18 to 21 s on 32 cores.

## After blocks in place, pacing and long turns

5e89ab3 and dd6ff47, alternately on a quiet host: the median of three runs, and the worst. The host lost 17 CPU-seconds to other
machines during dd6ff47's first pass, which gave the 6.71. The gate called no row a loss. The main job did not move, and
`link-out`, the p99 at 25 Gbit/s and that of `seismic-2x16-long` look worse. 6b11cae came after this run.

|Row|5e89ab3|dd6ff47|Floor|
|---|---|---|---|
|seismic-8x4-long, s|6.11 6.27|6.19 6.27|5.38|
|its p99 ms|2.69 2.72|2.36 2.36|-|
|seismic-2x16-long, s|5.81 5.95|5.85 6.71|5.61|
|its p99 ms|1.92 3.64|2.62 2.98|-|
|cg-8x4, s|2.16 2.17|2.11 2.12|1.24|
|cg-2x16, s|2.14 2.16|2.01 2.03|1.31|
|multigrid-8x4, s|1.99 2.00|1.93 1.94|1.20|
|halo-8x4, s|1.27 1.27|1.23 1.23|1.02|
|sweep-8x4, s|1.38 1.39|1.35 1.40|1.08|
|tiled-cholesky-8x4, s|1.37 1.38|1.38 1.39|1.27|
|multifrontal-8x4, s|1.02 1.05|0.944 0.946|0.868|
|link-out-8x4, s|1.90 1.91|1.97 1.98|1.70|
|popular-tiles, s|1.53 1.55|1.54 1.56|-|
|chain-record, s|0.977 1.03|0.983 1.09|0.465|
|chain-70k, s|0.504 0.509|0.464 0.492|0.228|
|chain-200k, s|0.508 0.570|0.444 0.449|0.367|
|chain-1700k, s|0.727 0.739|0.692 0.697|0.551|
|tiles-10g, p99 ms|4.96 5.36|2.09 7.52|0.142|
|its Gbit/s|8.68 7.83|9.37 9.32|9.82|
|tiles-25g, p99 ms|2.88 3.47|3.36 3.53|0.103|
|its Gbit/s|14.2 12.9|16.5 14.1|18.2|
|rate-1k, M/s|0.450 0.435|0.534 0.496|1.63|
|rate-50k, M/s|0.339 0.328|0.436 0.421|2.09|
|rate-3-senders, M/s|-|0.587 0.519|4.25|
|bulk-64k, GB/s|4.52 4.30|5.07 4.59|10.7|
|bulk-4m, GB/s|8.45 6.07|8.87 8.15|8.83|
|incast, s|1.35 1.38|1.33 1.35|1.22|
|capped-flows, s|0.690 0.728|0.708 0.709|0.584|
|path-2ms, s|1.12 1.12|1.10 1.10|-|
|early, MiB|27.8 27.9|27.9 28.0|-|
|start-512, s|0.672 0.721|0.686 0.721|-|
|lsqr-large, ms|11.6 11.8|10.6 10.9|-|
|lsqr-small, ms|1.32 1.37|1.29 1.31|-|
|urgent-record, p99 ms|8.64 8.94|4.23 4.30|-|
|shared-link, Gbit/s|0.596 0.369|0.763 0.730|0.978|
|size-step, times|1.07 1.17|1.05 1.09|-|
|after-pause, ms|6.28 6.44|6.33 6.46|5.30|
|shallow-port, ms|2.51 2.58|2.31 2.46|1.93|

## 0.3 and dd6ff47

`bench/gate` gave these for 0238eb5 and dd6ff47, on two quiet hosts of one kind, with 32 cores of AMD EPYC. Each cell has the median of
three runs, and then the worst. Such hosts differ by about 5% in a run time and 10% in a rate. [The gate](../docs/internals/benchmarks.md#the-gate) explains the rows and the floors.

|Row|0.3|0.4|Floor|
|---|---|---|---|
|seismic-8x4-long, s|6.49 6.77|6.19 6.27|5.38|
|its p99 ms|3.80 4.10|2.36 2.36|-|
|seismic-2x16-long, s|6.39 6.42|5.85 6.71|5.61|
|its p99 ms|3.41 3.60|2.62 2.98|-|
|cg-8x4, s|2.67 2.73|2.11 2.12|1.24|
|cg-2x16, s|2.92 2.95|2.01 2.03|1.31|
|multigrid-8x4, s|2.29 2.30|1.93 1.94|1.20|
|halo-8x4, s|1.60 1.63|1.23 1.23|1.02|
|sweep-8x4, s|1.59 1.61|1.35 1.40|1.08|
|tiled-cholesky-8x4, s|-|1.38 1.39|1.27|
|multifrontal-8x4, s|-|0.944 0.946|0.868|
|link-out-8x4, s|-|1.97 1.98|1.70|
|popular-tiles, s|-|1.54 1.56|-|
|chain-record, s|1.09 1.13|0.983 1.09|0.465|
|chain-70k, s|0.627 0.733|0.464 0.492|0.228|
|chain-200k, s|0.643 0.727|0.444 0.449|0.367|
|chain-1700k, s|0.793 0.849|0.692 0.697|0.551|
|tiles-10g, p99 ms|3.26 3.40|2.09 7.52|0.142|
|its Gbit/s|6.68 6.06|9.37 9.32|9.82|
|tiles-25g, p99 ms|2.88 3.69|3.36 3.53|0.103|
|its Gbit/s|9.08 7.87|16.5 14.1|18.2|
|rate-1k, M/s|0.290 0.280|0.534 0.496|1.63|
|rate-50k, M/s|0.247 0.239|0.436 0.421|2.09|
|rate-3-senders, M/s|-|0.587 0.519|4.25|
|bulk-64k, GB/s|2.77 2.63|5.07 4.59|10.7|
|bulk-4m, GB/s|5.32 5.24|8.87 8.15|8.83|
|incast, s|1.34 1.36|1.33 1.35|1.22|
|capped-flows, s|0.729 0.768|0.708 0.709|0.584|
|path-2ms, s|1.14 1.16|1.10 1.10|-|
|early, MiB|27.0 27.0|27.9 28.0|-|
|start-512, s|0.680 0.752|0.686 0.721|-|
|lsqr-large, ms|11.0 11.4|10.6 10.9|-|
|lsqr-small, ms|1.69 1.76|1.29 1.31|-|
|urgent-record, p99 ms|78.1 108|4.23 4.30|-|
|shared-link, Gbit/s|0.319 0.235|0.763 0.730|0.978|
|size-step, times|1.54 1.56|1.05 1.09|-|
|after-pause, ms|16.7 17.1|6.33 6.46|5.30|
|shallow-port, ms|3.12 3.54|2.31 2.46|1.93|

The `2x16` rows of 0.4 have two [reserved cores](../docs/reference/threading.md#reserved-cores). Part of the gain on graphs is the runner's, which keeps
its workers on separate cores. With no core reserved, a record under tiles still misses the aim of 1 ms.

## 0e9f36c against 244ea65

The whole gate marked no loss. `rate-1k` gained 36%, `rate-50k` 96%, `rate-3-senders` 34% and `bulk-64k` 13%, and `seismic-8x4-long` took
5.88 s against 6.17. That host was noisy, so seven rows that looked worse ran five more times on a quiet one. They were level or better:
`link-out-8x4` 1.94 s against 1.99, `chain-200k` 0.411 against 0.404, and the p99 of `tiles-10g` 1.20 ms (0.64 to 1.88) against 2.08.

## 123b28b against 78584e8, on a noisy host

No row may stay behind 78584e8, and its figures from other hosts suggested that three were. These are three alternating runs, with the
median and the worst. The hypervisor took 0.7 of a core, and the cores waited for it for 1.1 to 2.9 s in each second. So the tails are the host's, and say nothing about either version.

|Row|78584e8|123b28b|
|---|---|---|
|seismic-8x4-long, s|6.64 8.80|6.56 6.69|
|seismic-2x16-long, s|7.59 9.09|7.08 7.20|
|link-out-8x4, s|2.03 2.04|1.93 1.97|
|chain-record, s|1.26 1.35|1.19 1.22|
|chain-70k, s|0.623 0.642|0.510 0.514|
|chain-200k, s|0.731 0.749|0.529 0.539|
|chain-1700k, s|0.773 0.790|0.703 0.708|
|tiles-10g, p99 ms|15.0 27.0|10.2 137|
|its Gbit/s|5.88 5.09|8.59 8.10|
|tiles-25g, p99 ms|17.6 22.8|15.2 23.8|
|its Gbit/s|5.90 5.78|12.5 12.4|
|bulk-4m, GB/s|5.48 4.09|9.56 8.60|
|incast, s|1.38 1.45|1.34 1.40|
|capped-flows, s|0.777 0.806|0.778 0.857|
|path-2ms, s|1.18 1.21|1.15 1.16|

## 670c6c0d against 00bbf9f0: no verdict

Three alternating passes a side, on a starved host. The cores waited for the hypervisor for 563 to 1,059 s in each of the first
five passes. The old version's runs are thus worthless: `seismic-8x4-long` took 11.9, 9.27 and 14.1 s. Two of the new version's
passes, which also ran peers and floors, were cut off at 210 s with no output. Its last waited 62 s, and is the only usable one.
No run of the four complete passes failed, and their digests' last four digits and residuals agreed. These are its single runs.

| `fat`, thousands a second | Landfall | `ucx-sleep-8-by-peer` | `ucx-spin-4-by-peer` | Floor |
|---|---|---|---|---|
| `150us` | 221 | 184 | 187 | 236 |
| `50us` | 526 | 298 | 190 | 646 |
| `64-peers` | 210 | 180 | 177 | 226 |
| `32k` | 86.6 | 83.5 | 72.7 | 105 |
| `one-tag` | 209 | 180 | 176 | 236 |
| `tiles`, and their Gbit/s | 171, 25 | 149, 25 | 119, 19 | 196, 25 |

Worse than 4b0cafc5's medians on another, quiet host, and to be run again: `seismic-2x16-long` 7.23 s (5.96), `seismic-8x4-long`
6.54 (5.92), `chain-record` 1.29 (1.00), `chain-200k` 0.597 (0.409), `one-tag-one-peer` 0.570 M/s (0.744), and by 10 to 18%
`chain-1700k`, `rate-1k`, `rate-3-senders`, both `bulk` rows and both `lsqr` rows. `early` was 28.6 MiB, against 54 to 67.

### The suspects again, on a quiet host

00bbf9f0 against 63fb25dd, in three alternating passes of `bench/gate`, with no floors or peers. The cores waited for the hypervisor for 0.4 to 1.8 s in the old passes, and for
13, 0.8 and 7.7 s in the new. No run failed, and the digests' last four digits agreed. The gate's other rows have no quiet comparison.

| Row | Old | New | Median |
|---|---|---|---|
| `fat-150us`, k/s | 215, 218, 218 | 220, 220, 216 | +1% |
| Its p99, ms | 53, 7.2, 2.7 | 2.1, 2.0, 2.7 | |
| `fat-50us`, k/s | 484, 464, 462 | 524, 526, 487 | **+13%** |
| `fat-tiles`, k/s | 162, 164, 181 | 167, 174, 155 | Level |
| Its tiles, Gbit/s | 21.2, 22.2, 19.3 | 25, 25, 25 | **+18%** |
| `seismic-8x4-long`, s | 5.84, 5.86, 5.91 | 6.04, 5.95, 5.93 | +1.5%, apart but within the noise |
| `seismic-2x16-long`, s | 6.29, 5.85, 6.09 | 6.21, 5.98, 6.55 | +2% |
| `chain-record`, s | 0.96, 0.93, 1.10 | 0.91, 1.03, 0.95 | Level |
| `chain-200k`, s | 0.404, 0.402, 0.463 | 0.398, 0.435, 0.453 | +8%, overlapping |
| `chain-1700k`, s | 0.636, 0.633, 0.671 | 0.635, 0.672, 0.662 | +4%, overlapping |
| `one-tag-one-peer`, M/s | 0.764, 0.770, 0.754 | 0.698, 0.654, 0.627 | **-14%, a loss** |
| `rate-1k`, M/s | 0.868, 0.861, 0.785 | 0.838, 0.829, 0.762 | -4% |
| `rate-3-senders`, M/s | 1.03, 1.00, 0.99 | 1.04, 1.01, 0.93 | Level |
| `bulk-64k`, GB/s | 8.0, 6.7, 6.8 | 7.9, 7.0, 6.6 | Level |
| `bulk-4m`, GB/s | 10.1, 11.3, 9.6 | 8.8, 9.9, 10.3 | Level |
| `lsqr-large`, ms | 10.4, 10.4, 10.4 | 9.9, 9.4, 9.4 | **-9%, a gain** |
| `lsqr-small`, ms | 1.32, 1.43, 1.37 | 1.37, 1.32, 1.41 | Level |
| `popular-tiles`, s | 1.35, 1.38, 1.42 | 1.34, 1.40, 1.35 | Level |
| `link-out-8x4`, s | 1.89, 1.85, 1.94 | 1.81, 1.80, 1.84 | **-4%, a gain** |

The loss of `one-tag-one-peer` is not traced. Timing 4976dc7c would say whether it came before the work on the shards, or with it.

## 0.5 against 0.6

Release 0.5 (3628c505) against 94fc5dd7, in three alternating passes on 32 cores of AMD EPYC. 0.5 has no `fat` benchmark, so the `fat-*` rows and `one-tag-one-peer` ran
b12d0ef8, which adds it to 0.5's engine. Nor has it the case of `tiles-urgent`. No other run failed.

The cores waited for the hypervisor for 0.9 to 3.6 s in passes 1 and 3, and for 639 and 535 s in pass 2, which says little about either version. A † marks a run that lost
over 0.3 of a core. "Change" is 0.6's mean over 0.5's in passes 1 and 3. It has a verdict where the runs lie apart and it exceeds the figure's noise. By its own rule, over all three
passes, the gate marked no loss.

|Row|0.5: passes 1, 3|0.6: passes 1, 3|Pass 2, starved: 0.5, 0.6|Change|
|---|---|---|---|---|
|`seismic-8x4-long`, s|6.02, 5.89|5.96, 5.83|7.91†, 9.44†|0.99|
|Its p99 ms|2.69, 2.43|2.36, 2.16|5.31†, 6.75†|0.88|
|`seismic-2x16-long`, s|5.71, 5.71|5.76, 5.75|10.8†, 9.96†|1.01|
|Its p99 ms|1.66, 1.62|4.19, 3.93|5.05†, 6.36†|2.48, **worse**|
|`seismic-urgent`, s|2.27, 2.31|2.29, 2.31|3.56†, 3.8†|1.00|
|Its p99 ms|2.23, 2.49|0.447, 0.467|6.23†, 3.05†|0.19, better|
|`cg-8x4`, s|1.73, 1.73|1.74, 1.76|5.72†, 5.06†|1.01|
|`cg-2x16`, s|1.96, 1.92|1.51, 1.49|4.55†, 3.62†|0.77, better|
|`multigrid-8x4`, s|1.82, 1.8|1.75, 1.74|5.11†, 3.6†|0.96, better|
|`halo-8x4`, s|1.23, 1.21|1.21, 1.21|2.78†, 2.73†|0.99|
|`sweep-8x4`, s|1.36, 1.33|1.32, 1.34|2.74†, 2.54†|0.99|
|`tiled-cholesky-8x4`, s|1.36, 1.36|1.35, 1.35|1.94†, 1.59†|0.99|
|`multifrontal-8x4`, s|0.947, 0.941|0.934, 0.925|1.59†, 1.48†|0.98|
|`link-out-8x4`, s|1.87, 1.82|1.8, 1.8|2.02, 1.9|0.98|
|`popular-tiles`, s|1.4, 1.39|1.31, 1.34|2.32†, 1.71†|0.95, better|
|`fat-150us`, k/s|136, 110|221, 219|67.5†, 154†|1.79, better|
|Its p99 ms|257, 327|1.74, 1.88|469†, 110†|0.006, better|
|`fat-50us`, k/s|74.2, 81.1|510, 526|68.4†, 280†|6.67, better|
|`fat-64-peers`, k/s|77, 74.2|208, 208|51.4†, 155†|2.75, better|
|`fat-tiles`, k/s|91.9, 97.6|173, 170|71†, 124†|1.81, better|
|Its Gbit/s|24.5, 19.3|25, 25|11.3†, 14.6†|1.14, better|
|`fat-blocks`, k/s|16.2, 20.3|25.9, 25.4|8.94†, 19.3†|1.41, better|
|`fat-one-tag`, k/s|124, 125|205, 204|71†, 162†|1.64, better|
|`fat-recovered`, k/s|137, 134|220, 221|67.2†, 190†|1.63, better|
|`fat-graph`, s|2.61, 2.61|1.45, 1.45|4.46†, 1.89†|0.56, better|
|`one-tag-one-peer`, M/s|0.8, 0.761|0.809, 0.796|0.499, 0.63|1.03|
|`chain-record`, s|0.951, 0.935|0.883, 0.886|1.44, 1.14|0.94, better|
|`chain-70k`, s|0.465, 0.467|0.406, 0.402|0.603, 0.465|0.87, better|
|`chain-200k`, s|0.418, 0.422|0.421, 0.388|0.637, 0.548|0.96|
|`chain-1700k`, s|0.65, 0.673|0.653, 0.631|0.749, 0.708|0.97|
|`tiles-10g`, p99 ms|0.679, 1.74|0.488, 0.403|28.7†, 34.3†|0.37, better|
|Its Gbit/s|9.37, 9.57|9.36, 9.46|3.17†, 7.74†|0.99|
|`tiles-urgent`, p99 ms|-, -|0.427, 0.352|-, 1.88†||
|Its Gbit/s|-, -|9.44, 9.54|-, 7.83†||
|`tiles-25g`, p99 ms|0.626, 0.756|0.891, 0.394|101†, 29.7†|0.93|
|Its Gbit/s|17.1, 17.9|16.6, 18|4.53†, 12.6†|0.99|
|`rate-1k`, M/s|0.864, 0.794|0.796, 0.971|0.6†, 0.736|1.07|
|`rate-50k`, M/s|0.966, 0.97|0.788, 0.831|0.694†, 0.773|0.84, **worse**|
|`rate-3-senders`, M/s|0.98, 1|1.13, 1.2|0.688†, 1.02|1.18, better|
|`bulk-64k`, GB/s|6.91, 6.78|6.62, 7.43|6.3†, 7.23|1.03|
|`bulk-4m`, GB/s|9.09, 8.39|8.32, 11.1|8.16†, 9.46|1.11|
|`incast`, s|1.35, 1.34|1.36, 1.32|1.43†, 1.33|1.00|
|`capped-flows`, s|0.774, 0.822|0.775, 0.722|0.768, 0.696|0.94|
|`path-2ms`, s|0.949, 0.939|0.919, 1.01|1.09, 0.942|1.02|
|`early`, MiB|28.3, 28.3|28.5, 28.6|27.9, 28.4|1.01|
|`start-512`, s|0.735, 0.74|0.787, 0.945†|1.41†, 0.861|1.17|
|`lsqr-large`, ms|10.6, 12|11.1, 12.5†|18.4†, 11.2|1.04|
|`lsqr-small`, ms|1.34, 1.25|1.34, 1.48|3.05†, 1.24|1.09|
|`urgent-record`, p99 ms|270, 294|0.672, 1.07|372, 0.529|0.003, better|
|`shared-link`, Gbit/s|0.83, 1.08|0.772, 0.931|0.864, 0.889|0.89|
|`size-step`, times|1.08, 1.06|1.09, 1.09|1.07, 1.05|1.02|
|`after-pause`, ms|5.23, 5.92|5.57, 5.5|6.37, 5.61|0.99|
|`shallow-port`, ms|2.38, 2.24|1.98, 2.34|2.75, 2.2|0.94|

### What is worse

[The figures](all-figures.md) of f725f5cc ran 0.5 in turn with 0.6 on another host, which gives a second opinion. None of these is traced.

| Case | 0.5 | 0.6 | Reading |
|---|---|---|---|
| `seismic-2x16-long`, s | 5.70, 5.63, 5.63 | 5.85, 7.25, 5.65 | An occasional slow run remains. 0.5 reserves two cores here and 0.6 none |
| Its records' p99, ms | 1.5 | 4.7 | A loss on both hosts, probably for the same reason |
| `rate-50k`, M/s | 0.96, 1.02, 1.00 | 0.89, 0.96, 1.02 | 4% lower here, and 16% in the gate |
| `start 1000`, s | 1.35, 1.39, 1.44 | 1.61, 1.60, 1.64 | 15% slower, as `start-512` suggests |
| `1x25g-16-busy`, p99 us | 368, 344, 366 | 466, 2,198, 843 | Worse here, and level in the gate |
| `8x10g-200k`, p99 us | 237, 243, 262 | 281, 281, 279 | 16% higher, within the noise of a p99 |
| `bulk 4m`, GB/s | 9.13, 8.71, 9.03 | 8.51, 8.48, 8.50 | 6% lower here, and not in the gate |

0.5 did not run on `path-2x16` and `link-out-2x16`. They took 1.61 and 2.14 s, against 1.37 and 1.80 at 97162e73, with two reserved cores and on another host.

### Against the first version

The library of d575b9c, the first that ran a graph, in turn with f725f5cc under one scheduler. These are medians of three runs.

| Case | d575b9c | 0.6 | Gain | Floor |
|---|---|---|---|---|
| `fat 150us`, records a second | 125,200 | 222,500 | 1.8 times | 236,400 |
| `fat 50us` | 136,400 | 534,200 | 3.9 times | 641,800 |
| `seismic-8x4-long`, s | 7.04 | 5.82 | 17% less time, and a quarter of the time beyond the floor | 5.40 |
| Its records' p99, ms | 4.2 | 2.2 | | |

## 0.6 against the speed work after it

d65e4846 and e41b69fa ran in turn, three times each, on a quiet host of 32 EPYC cores. The hypervisor took 0.6 cores during the graphs, and 0.1 otherwise. These are the 47 rows that 0.6 can run.
The seven others were timed by their authors. **The gate called no row a loss, and none a gain.** A row that is not listed moved by 3% or less, or its p99 by 10% or less.

| Row | 0.6: median, worst | After | Change |
|---|---|---|---|
| `seismic-congested`, the slowest record, ms | 713, 717 | 10.7, 13.0 | -99% |
| `seismic-2x16-long`, s | 6.05, 6.60 | 5.74, 5.91 | -5% |
| Its p99, ms. The aim is 1.6 | 4.72, 7.01 | 4.26, 4.39 | -10% |
| `rate-50k`, M/s | 0.825, 0.764 | 0.883, 0.850 | +7% |
| `rate-1k`, M/s | 0.717, 0.684 | 0.770, 0.725 | +7% |
| `capped-flows`, s | 0.794, 0.904 | 0.729, 0.792 | -8% |
| `lsqr-small`, ms | 1.45, 1.45 | 1.39, 1.48 | -4% |
| `tiles-urgent`, p99 ms | 2.44, 3.50 | 2.09, 2.68 | -14% |
| `seismic-8x4-long`, p99 ms | 2.36, 2.56 | 2.75, 2.75 | +17% |
| `fat-150us`, p99 ms | 1.73, 2.48 | 2.08, 2.15 | +20% |
| `fat-50us`, k/s | 544, 530 | 522, 475 | -4% |
| `tiles-25g`, Gbit/s | 16.9, 15.4 | 16.2, 15.6 | -4% |
| `rate-3-senders`, M/s | 1.10, 1.06 | 1.03, 1.00 | -6% |
| `capped-records`, M/s | 0.100, 0.088 | 0.090, 0.090 | -10% |
| `shared-link`, Gbit/s | 0.99, 0.81 | 0.89, 0.84 | -10% |
| `start-512`, s | 0.817, 0.838 | 0.918, 0.923 | +12% |
| `after-pause`, ms | 5.62, 6.61 | 6.53, 6.62 | +16% |
| `shallow-port`, ms | 2.02, 2.16 | 2.12, 2.15 | +5% |

The changes for the worse are within the gate's noise. But the new median is beyond 0.6's worst run for `start-512`, `fat-50us`, `rate-3-senders` and the p99 of `seismic-8x4-long`, so those may be real. None was traced.
