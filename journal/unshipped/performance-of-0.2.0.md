# The performance of 0.2.0

This was the performance page of commit 78584e8. It has cases that have not been retaken since. Its limit is the
simulation with ideal links alone.

Landfall beside its own release 0.1.0, the usual `MPI_Testsome` loop, and the best of many tuned
set-ups of Open MPI 5.0, UCX 1.22 and ZeroMQ 4.3 for each case, all over TCP.

Measured at commit a385d48, 32 cores of AMD EPYC, Linux 6.18.44.

The graphs, `rate` and `bulk` come from one host, and the rest from a second of the same kind. The second was
less steady, as the ranges of `tiles` and `fine` show.

## Method

- All systems run under one scheduler, on the same cores and links of one quiet host. A polling thread
  comes out of its rank's cores. Only Landfall checksums and confirms.
- Workers are unpinned and at default priority, and tasks make no system call. Landfall has its
  defaults and a plain ready queue, which never calls into it. In the column "Cooperating",
  [idle workers sleep on the sockets](../../docs/guide/schedulers.md). The peers have no such mode here.
- Links are network namespaces shaped to 10 Gbit/s, unless stated. The kernel's work for them runs on the
  ranks' cores.
- A figure is the median of three alternating runs, and Landfall's range is in brackets. An empty cell
  was not run. Hosts differ by more than runs do, so compare within a row.
- A peer is named by its [set-up](../../bench/setups.toml), which led in
  [an earlier round of trials](../comparison.md#every-set-up-tried). Where that one spins or naps, the
  best that sleeps may follow it. The chains of other sizes or with `-2ms` ran only beside sleeping peers.

`landfall bench SCENARIO --case CASE` runs any row. [Benchmarks](../../docs/internals/benchmarks.md#the-performance-page)
says how to retake the page.

## Task graphs

Seconds for the [benchmark graphs and solvers](../../docs/reference/graphs.md#generating) of `graph`, on 8 ranks of 4 cores or
2 of 16. "Ideal links" is the same scheduler, simulated with free messaging. A system's *loss* is its time
beyond that. "First commit" is the library of `d575b9c`, the first that ran a graph.

|Case|Ideal links|Landfall|Cooperating|0.1.0|First commit|`MPI_Testsome`|Best peer|
|---|---|---|---|---|---|---|---|
|`seismic-8x4-long`|4.72|6.03 (5.97–6.09)|6.04|6.11|7.06|15.0|6.96 mpi-probe-chunks|
|`seismic-2x16-long`|4.72|5.51 (5.47–5.82)|5.76|5.84||20.1|7.71 ucx-spin-split|
|`compute-8x4`|1.53|1.85 (1.84–1.87)|||||1.81 ucx-sleep-split|
|`path-8x4`|1.19|1.60 (1.59–1.61)|||||1.58 zeromq-sleep-split-chunks|
|`link-out-8x4`|1.70|1.92 (1.87–1.92)|||||1.75 ucx-sleep-split-chunks|
|`link-in-8x4`|1.66|1.78 (1.78–1.78)|||||1.94 ucx-sleep-split-chunks|
|`depth-8x4`|1.37|1.65 (1.64–1.65)|||||1.81 ucx-sleep-split|
|`path-2x16`|1.13|1.47 (1.46–1.49)|||||1.53 zeromq-sleep-split-chunks|
|`link-out-2x16`|1.65|1.79 (1.77–1.79)|||||1.70 ucx-sleep-split-chunks|
|`halo-8x4`|0.966|1.43 (1.43–1.46)|||||1.39 ucx-spin-eager|
|`sweep-8x4`|1.01|1.52 (1.47–1.55)|||||1.47 ucx-spin-eager|
|`multigrid-8x4`|1.20|2.19 (2.16–2.23)|||||1.81 ucx-spin-eager|
|`cg-8x4`|0.937|2.56 (2.51–2.58)|||||2.11 ucx-spin-eager|
|`tiled-cholesky-8x4`|1.22|1.38 (1.37–1.39)|||||1.31 ucx-sleep-split-pin|
|`multifrontal-8x4`|0.849|1.01 (0.989–1.02)|||||0.935 ucx-sleep-split-pin|


## One kind of traffic at a time

Seconds for the [patterns](../../docs/reference/graphs.md#patterns) of `graph`, on 8 ranks of 4 cores except as follows.

- `-2ms` adds that round trip, which the ideal time leaves out.
- `open-chain` runs between two of 66 ranks that share all cores.
- `incast-N` has N senders. With 31, each rank has one core.
- `-paths` caps each path at a quarter of the link, and `-flows` each connection at a tenth.
- `transpose-32` has 32 ranks of one core at 2 Gbit/s, and `-warm` is five rounds. The peers connect
  before the clock starts, and Landfall after.

|Case|Ideal links|Landfall|Cooperating|0.1.0|`MPI_Testsome`|Best peer|
|---|---|---|---|---|---|---|
|`block-chain-16k`|0.166|0.659 (0.595–0.669)||||0.487 ucx-sleep|
|`block-chain-16k-2ms`|0.0132|0.565 (0.557–0.578)||||0.492 ucx-sleep|
|`block-chain-200k`|0.367|0.716 (0.687–0.716)|0.679|1.25|0.522|0.480 ucx-sleep|
|`block-chain-200k-2ms`|0.0734|0.739 (0.717–0.748)||||0.640 ucx-sleep|
|`block-chain-1m`|0.514|0.672 (0.672–0.674)||||0.628 ucx-sleep|
|`block-chain-1m-2ms`|0.257|1.14 (1.11–1.14)||||0.856 ucx-sleep|
|`block-chain-4m`|0.537|0.702 (0.695–0.712)||||0.641 ucx-sleep|
|`block-chain-4m-2ms`|0.267|1.07 (1.04–1.14)||||0.719 ucx-sleep-eager|
|`busy-sink`|2.42|2.97 (2.97–3.07)|3.04|4.58|6.15|2.88 ucx-spin-eager, 3.54 zeromq-sleep|
|`incast-2`|1.22|1.36 (1.35–1.36)||||1.47 ucx-sleep-eager|
|`incast-7`|1.22|1.40 (1.33–1.41)||2.01||1.37 ucx-sleep-eager|
|`incast-31`|1.22|1.72 (1.66–2.01)||||1.96 ucx-sleep|
|`open-chain`|0.360|0.908 (0.892–1.03)|1.00|1.06||0.552 ucx-sleep-eager|
|`ranked-fan-out`|0.584|0.674 (0.670–0.726)||||0.617 ucx-sleep-split-chunks|
|`ranked-fan-out-flows`|0.584|0.793 (0.780–0.952)|||0.974|0.974 mpi-plain|
|`ranked-fan-out-paths`|0.584|0.775 (0.742–0.880)||2.15|0.799|0.799 mpi-plain|
|`record-chain`|0.233|1.24 (1.04–1.39)|0.945|1.30|0.984|0.827 ucx-spin-eager, 0.978 ucx-sleep-eager|
|`transpose-32`|0.260|0.402 (0.388–0.410)||0.548||0.397 zeromq-sleep|
|`transpose-32-warm`|1.30|2.40 (2.18–2.48)||||2.58 zeromq-sleep|

## Records under tiles

`tiles` sends 2,000 records of 4 KiB a second while tiles of 256 MiB (or `200k`) fill the receiver's link,
with 50,000 receives posted. A cell is the p99 in microseconds, from when a record was due to its entry into the
ready queue, at the tiles' Gbit/s.

`8x` has eight senders and idle workers. `1x10g-16` has one sender and ranks of 16 cores, with workers
computing on all or on 15 of them. `long-slice` is as before Linux 6.12.

|Case|Landfall|0.1.0|Best peer|
|---|---|---|---|
|`8x10g`|732 (720–796) at 9.2|802 at 9.2|505 at 9.1 ucx-spin-split-small-chunk|
|`8x10g-200k`|401 (263–492) at 7.0|500 at 8.1|902 at 8.2 ucx-spin-split-small-chunk|
|`1x10g-16-free-core`|3,010 (2,680–3,950) at 7.6|6,000 at 5.5|264 at 9.0 mpi-probe-one-chunk, 4,310 at 9.0 ucx-sleep-split|
|`1x10g-16-busy`|1,820 (1,550–2,240) at 8.2|3,120 at 5.5|343 at 8.8 mpi-probe-one-chunk|
|`1x10g-16-free-core-long-slice`|1,920 (1,220–2,080) at 8.7||269 at 8.6 mpi-probe-one-chunk|
|`1x10g-16-busy-long-slice`|2,030 (1,270–2,590) at 8.6||261 at 9.4 mpi-probe-one-chunk|

## Single costs

These run over loopback.

- `swap`: two ranks swap a face and wait for both operations. The face is one piece, or 16-byte runs
  that are `packed` by hand or given to Landfall as `runs`.
- `fine`: the shortest task with which a stencil of one column a core keeps half of the cores' time at work.
- `rate`: 4 KiB messages, with 1,000 or 50,000 in flight. `bulk`: bytes, by message size. Higher is
  better in both. A peer whose name ends in 4 has four connections and threads.
- `early`: the receiver's growth when 50,000 messages are sent before any receive is posted.
- `start`: 1,000 ranks join, pass a barrier and leave.

|Case|Landfall|Cooperating|0.1.0|Best peer|
|---|---|---|---|---|
|`swap 36k`, us|242 (233–246)|181|259|127 ucx-sleep-direct|
|`swap 256k-packed`, us|557 (554–568)||||
|`swap 256k-runs`, us|762 (758–898)||||
|`swap 2m-packed`, us|3,560 (3,290–3,630)||||
|`swap 2m-runs`, us|4,020 (3,980–4,270)||||
|`fine 8x4-narrow`, us|971 (506–1,010)|759||201 mpi-probe, 873 ucx-sleep-direct|
|`rate 1k`, a second|527,000 (485,000–644,000)||612,000|732,000 zeromq-sleep-4|
|`rate 50k-8-threads`, a second|425,000 (371,000–444,000)||428,000|696,000 zeromq-sleep-4|
|`bulk 64k`, GB/s|3.58 (3.47–3.65)||4.65|8.18 ucx-spin-4|
|`bulk 256k`, GB/s|4.36 (4.25–5.25)||4.20|8.25 ucx-spin-4|
|`bulk 4m`, GB/s|6.37 (5.77–6.91)||6.97|9.77 ucx-spin-4|
|`early 32k`, MiB|25.8 (25.7–25.8)||18.1||
|`start 1000`, s|1.71 (1.71–1.78)||||

## Targets

`bench/redraw` judges each target by the medians above. Those that name 0.1.0 were in part set against a
later development version, which was as fast or up to a tenth slower.

|Target|Outcome|
|---|---|
|No graph slower than on the best peer|**Missed** on `compute-8x4`, `path-8x4`, `link-out-8x4`, `link-out-2x16`, `halo-8x4`, `sweep-8x4`, `multigrid-8x4`, `cg-8x4`, `tiled-cholesky-8x4`, `multifrontal-8x4`|
|Half the best peer's loss, or within 2% of ideal links|**Missed** on `seismic-8x4-long`, `compute-8x4`, `path-8x4`, `link-out-8x4`, `depth-8x4`, `path-2x16`, `link-out-2x16`, `halo-8x4`, `sweep-8x4`, `multigrid-8x4`, `cg-8x4`, `tiled-cholesky-8x4`, `multifrontal-8x4`|
|Seismic: a quarter less loss than 0.1.0|**Missed** on `seismic-8x4-long`|
|Seismic: record p99 no higher than 0.1.0's|Met|
|Seismic on 2x16: 0.4 of a core for progress|**Missed**|
|Chains faster than on every sleeping peer|**Missed**|
|Chains of 200 KB twice as fast as 0.1.0|**Missed**|
|Incast at 95% of the link|**Missed**|
|Fan-out at 90% of the link|**Missed**|
|A busy sink and a transpose no slower than on the best peer|**Missed** on `busy-sink`, `transpose-32`|
|Transpose within 1.25 times ideal links|**Missed**|
|With a free core: p99 under 500 us at 95% of the link|**Missed**|
|With every core busy: p99 under 1 ms at 90% of the link|**Missed**|
|In both: p99 under 300 us|**Missed**|
|Under 200 KB tiles: p99 under 500 us|Met|
|Under 256 MB tiles: p99 within 0.1.0's range, or lower|Met|
|Short runs no slower than packing by hand|**Missed**|
|Finer tasks than on any sleeping peer|**Missed**|
|`rate` within 0.1.0's range, or higher|**Missed** on `1k`|
|`bulk` likewise|**Missed** on `64k`, `4m`|

## Not measured on this version

- **More than eight machines.** [One short series on eight](../eight-machines.md) had Landfall ahead of UCX on the
  seismic graph, level on a fan-out, and behind on a chain of blocks and a transpose. 0.1.0 ran a graph of 40 million tasks on 512 machines, at 81% of its efficiency on
  8, which missed the target of 90%. [Its figures](../performance-of-0.1.0.md) also have the soak, idle
  cost and time to an error.
- **Targets that have no figure here:** 25 Gbit/s links, lost packets, two interfaces, a dense start of 512
  ranks, and `fine`'s other patterns and machines.
