# The gate

## The problem

The fixes between 78584e8 and 0238eb5 made the main job 7 to 9% slower and halved the record rate, and
nobody saw it until they were all in. An earlier rewrite was measured once, at its end, and was lost.
So one command had to compare two versions on everything, quickly enough to run at each merge.
[docs/gate.md](../docs/gate.md) says how to use it.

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

## The first run: 78584e8 against 0238eb5

A virtual machine of 32 EPYC cores that ran nothing else, in three alternating passes of about 80 s. **Its hypervisor
was busy:** the cores waited for it for 1.3 to 2.2 s in every second, and 3.3 during the first pass, which also took the floors.
So run times are 1.3 to 1.6 times those of a quiet host, and the floor of `cg-8x4` is even above its run time. The gate
found the loss in record rate, and rightly gave no verdict on the graphs' 5 to 9%. Its two gains on `tiles` are the opposite
of what a quiet host shows. It now prints how many cores it lost.

|Median, worst|78584e8|0238eb5|Floor|Change|
|---|---|---|---|---|
|seismic-8x4-long, s|8.13 12.6|8.55 8.91|5.98|+5%|
|its p99 ms|5.18 9.70|5.64 6.03|-|+9%|
|seismic-2x16-long, s|9.95 14.0|9.71 10.5|6.16|-2%|
|its p99 ms|5.57 8.13|5.90 6.23|-|+6%|
|cg-8x4, s|3.62 7.57|3.66 3.74|4.27|+1%|
|cg-2x16, s|3.59 4.90|3.58 3.71|3.55|-0%|
|multigrid-8x4, s|3.44 4.28|3.28 3.50|2.40|-5%|
|halo-8x4, s|2.37 2.77|2.52 2.75|1.47|+6%|
|sweep-8x4, s|2.33 2.73|2.43 2.52|1.79|+5%|
|chain-record, s|1.56 1.86|1.54 1.56|0.750|-1%|
|chain-70k, s|0.860 1.12|0.918 1.15|0.266|+7%|
|chain-200k, s|1.08 1.19|0.989 0.999|0.367|-9%|
|chain-1700k, s|1.03 1.03|1.13 1.14|0.551|+11% LOSS|
|tiles-10g, p99 ms|21.2 28.8|6.35 7.91|0.928|-70% gain|
|its Gbit/s|4.93 4.79|5.20 4.54|9.81|+6%|
|tiles-25g, p99 ms|9.02 11.2|6.72 20.4|0.286|-25%|
|its Gbit/s|5.74 5.43|7.01 6.80|5.82|+22% gain|
|rate-1k, M/s|0.279 0.271|0.189 0.188|1.41|-32% LOSS|
|rate-50k, M/s|0.242 0.236|0.189 0.179|1.43|-22% LOSS|
|bulk-64k, GB/s|2.83 2.45|2.30 1.68|5.41|-19%|
|bulk-4m, GB/s|3.97 2.72|3.22 2.54|5.85|-19%|
|incast, s|1.46 1.58|1.53 1.59|1.22|+5%|
|capped-flows, s|0.806 0.877|0.801 0.834|0.584|-1%|
|path-2ms, s|1.43 1.53|1.47 1.48|-|+3%|
|early, MiB|25.8 25.8|27.1 27.1|-|+5%|
|start-512, s|1.10 1.58|1.02 1.09|-|-7%|
|lsqr-large, ms|22.0 25.4|22.3 22.8|-|+2%|
|lsqr-small, ms|2.52 2.72|2.30 2.69|-|-9%|
|urgent-record, p99 ms|7.52 9.96|3.45 10.9|-|-54%|
|shared-link, Gbit/s|0.277 0.201|0.344 0.293|1.12|+24%|
|size-step, times|1.07 1.19|1.07 1.10|-|-0%|
|after-pause, ms|17.1 17.5|17.8 18.2|6.23|+4%|
|shallow-port, ms|3.22 3.67|4.14 4.90|2.94|+28%|

Two rows were too mild in that run to show the faults that they stand for, and have changed since:

| Row | First form | Now |
|---|---|---|
| `urgent-record` | One sender, on two cores: a p99 of 3 to 11 ms | All to all among four ranks of one core: 62 ms in one run |
| `size-step` | Only round trips: no step above 1.2 | Also 32 messages at once, which finds the step at 8 KiB |
