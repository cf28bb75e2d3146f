# Every case of the benchmarks

`bench/redraw` writes these tables from `bench/results/figures.txt`. [The performance page](../docs/performance.md) has the main cases and
the method. A cell is the median of three alternating runs, and Landfall's range is in brackets. An empty cell was not run. Another library is named
by its [set-up](../bench/setups.toml). Where the best one spins or naps, the best that sleeps may follow it.

- "0.5" is that release under its own scheduler, which reserves two cores on a rank of 16. It has no `fat`: [the gate](the-gate.md#05-against-06) has that comparison.
- "First commit" is the library of `d575b9c`, the first that ran a graph, under today's scheduler. It does not connect in advance.
- In "Cooperating", idle workers sleep on the sockets. The peers have no such mode here.
- "Share of its loss" is Landfall's time beyond the floor, over the best peer's. The aim is 0.5.
- A run during which the hypervisor took over half a core was repeated, whatever its system or its figure. That happened nine times, in `tiled-cholesky-8x4`,
  `1x25g-16-reserved`, `transpose-32-warm` and `fine`.
- The host was starved throughout the first try of `1x10g-16-busy`, so the whole case ran again. Landfall had 80,570, 3,748 and 614 us in that try, and 0.5 had 31,470, 41,230 and 954.
- `fat tiles` and `1x25g-16-reserved` ran again on a second host, with no run repeated. Their sections have the first figures.

## The fat rank

Records a second each way. The other libraries were tuned afresh at this commit.

The set-ups that `setups.toml` listed for `tiles` left out `ucx-sleep-8-by-peer`, so `bench/figures` picked a weak rival. It gave Landfall 186,400, 175,800 and 173,500,
`zeromq-sleep-4-chunks` 85,630, 90,440 and 70,280, and a floor of 204,400. The table has the fairer race, which `bench/compare fat --case tiles --setups ucx-sleep-8-by-peer` runs.
The hypervisor took 0.2 to 2.2 cores during it, most in each side's slowest run. Landfall's tiles fell to 23.1 Gbit/s in that run, and held 25 in the others, as UCX's did in all.

<!-- fat -->
|Case|Floor|Landfall|First commit|`MPI_Testsome`|Best other library|
|---|---|---|---|---|---|
|`150us`|236,000|222,000 (221,000–223,000)|125,000|16,000|186,000 ucx-sleep-8-by-peer|
|`50us`|642,000|534,000 (533,000–536,000)|136,000||357,000 ucx-sleep-8-by-peer|
|`64-peers`|227,000|211,000 (210,000–211,000)|||184,000 ucx-sleep-8-by-peer|
|`32k`|110,000|97,700 (96,300–99,700)|||94,400 ucx-sleep-8-by-peer|
|`one-tag`|236,000|206,000 (206,000–208,000)|||182,000 ucx-sleep-8-by-peer|
|`tiles`||165,000 (146,000–169,000)|||156,000 ucx-sleep-8-by-peer|

Measured at commit f725f5cc, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /fat -->

## Task graphs

Seconds.

<!-- graphs -->
|Case|Floor|Landfall|0.5|First commit|`MPI_Testsome`|Best other library|Share of its loss|
|---|---|---|---|---|---|---|---|
|`seismic-8x4-long`|5.40|5.82 (5.72–5.87)|5.79|7.04|13.2|6.74 mpi-probe-chunks, 8.00 ucx-sleep-split|0.31|
|`seismic-2x16-long`|5.60|5.85 (5.65–7.25)|5.63||15.8|8.17 ucx-spin-split, 10.3 ucx-sleep-split|0.10|
|`cg-8x4`|1.11|1.71 (1.68–1.71)|1.68|||1.94 ucx-spin-eager, 2.01 ucx-sleep-eager|0.72|
|`cg-2x16`|1.11|1.47 (1.45–1.52)|1.87|||1.52 ucx-sleep-eager|0.87|
|`multigrid-8x4`|1.20|1.73 (1.70–1.76)|1.75|||1.69 ucx-spin-eager, 2.06 ucx-sleep-eager|1.08|
|`halo-8x4`|1.01|1.20 (1.20–1.20)|1.20|||1.32 ucx-spin-eager, 1.49 ucx-sleep-eager|0.62|
|`sweep-8x4`|1.06|1.32 (1.31–1.32)|1.31|||1.36 ucx-spin-eager, 1.46 ucx-sleep-eager|0.86|
|`compute-8x4`|1.62|1.84 (1.83–1.85)||||1.80 ucx-sleep-split|1.26|
|`path-8x4`|1.19|1.52 (1.50–1.53)||||1.56 zeromq-sleep-split-chunks|0.89|
|`link-out-8x4`|1.70|1.80 (1.77–1.81)||||1.77 ucx-sleep-split-chunks|1.36|
|`link-in-8x4`|1.66|1.74 (1.73–1.74)||||1.92 ucx-sleep-split-chunks|0.32|
|`depth-8x4`|1.51|1.66 (1.62–1.74)||||1.96 ucx-sleep-split|0.33|
|`path-2x16`|1.15|1.61 (1.57–1.71)||||1.49 zeromq-sleep-split-chunks|1.35|
|`link-out-2x16`|1.65|2.14 (1.78–2.15)||||1.70 ucx-sleep-split-chunks|10.00|
|`tiled-cholesky-8x4`|1.26|1.36 (1.36–1.40)||||1.31 ucx-sleep-split-pin|1.95|
|`multifrontal-8x4`|0.861|0.942 (0.933–0.995)||||0.956 ucx-sleep-split-pin|0.85|

Measured at commit f725f5cc, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /graphs -->

## One kind of traffic at a time

Seconds for the patterns of `graph`, on 8 ranks of 4 cores except as follows.

- `-2ms` adds that round trip.
- `open-chain` runs between two of 66 ranks that share all cores.
- `incast-N` has N senders. With 31, each rank has one core.
- `-flows` caps each connection at a tenth of the link, and `-paths` caps each pair of ranks at a
  quarter.
- `transpose-32` has 32 ranks of one core at 2 Gbit/s, and `-warm` runs five rounds of it.

<!-- patterns -->
|Case|Floor|Landfall|Cooperating|0.5|`MPI_Testsome`|Best other library|Share of its loss|
|---|---|---|---|---|---|---|---|
|`block-chain-16k`|0.259|0.505 (0.504–0.526)||||0.492 ucx-sleep|1.06|
|`block-chain-16k-2ms`||0.500 (0.498–0.501)||||0.493 ucx-sleep||
|`block-chain-70k`|0.232|0.421 (0.421–0.423)||||0.480 ucx-sleep-eager|0.76|
|`block-chain-200k`|0.367|0.421 (0.416–0.474)|0.407|0.439|0.509|0.509 mpi-plain, 0.543 ucx-sleep-eager|0.38|
|`block-chain-200k-2ms`||0.648 (0.635–0.671)||||0.649 ucx-sleep||
|`block-chain-1m`|0.514|0.604 (0.596–0.609)||||0.598 ucx-sleep|1.07|
|`block-chain-1m-2ms`||0.951 (0.930–0.953)||||0.885 ucx-sleep||
|`block-chain-4m`|0.537|0.640 (0.639–0.641)||||0.633 ucx-sleep|1.08|
|`block-chain-4m-2ms`||0.796 (0.785–0.838)||||0.731 ucx-sleep-eager||
|`busy-sink`|2.42|2.67 (2.64–2.83)|2.74|2.84|4.32|2.84 ucx-spin-eager, 3.93 zeromq-sleep|0.60|
|`incast-2`|1.22|1.31 (1.29–1.33)||||1.36 ucx-sleep-eager|0.66|
|`incast-7`|1.22|1.35 (1.35–1.36)||||1.43 ucx-sleep-eager|0.64|
|`incast-31`|1.22|1.49 (1.46–1.56)||||1.75 ucx-sleep|0.51|
|`open-chain`|0.360|0.539 (0.485–0.555)|0.497|0.502||0.535 ucx-sleep-eager|1.02|
|`ranked-fan-out`|0.584|0.623 (0.619–0.626)||||0.606 ucx-sleep-split-chunks|1.75|
|`ranked-fan-out-flows`|0.584|0.801 (0.799–0.853)|||0.968|0.968 mpi-plain|0.56|
|`ranked-fan-out-paths`|0.584|0.853 (0.821–0.912)|||0.718|0.718 mpi-plain|2.00|
|`record-chain`|0.467|0.888 (0.887–0.909)|0.907|0.955|0.797|0.763 ucx-spin-eager, 0.886 ucx-sleep-eager|1.42|
|`transpose-32`|0.260|0.397 (0.380–0.416)||||0.379 zeromq-sleep|1.15|
|`transpose-32-warm`|1.30|2.03 (1.95–2.08)||||1.88 zeromq-sleep|1.26|

Measured at commit f725f5cc, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /patterns -->

## Records under tiles

`tiles` sends 2,000 records of 4 KiB a second while tiles of 256 MiB (or `200k`) fill the receiver's
link, with 50,000 receives posted. A cell is the p99 in microseconds, from when a record was due to
its entry into the ready queue, at the tiles' Gbit/s.

`8x` has eight senders and idle workers. `1x10g-16` has one sender and ranks of 16 cores, with
workers computing on all of them, or on all but two that are `reserved`. The floor is a bare
sleeping thread's p99 with no tiles flowing, and plain TCP's rate.

<!-- tiles -->
|Case|Floor|Landfall|0.5|`MPI_Testsome`|Best other library|
|---|---|---|---|---|---|
|`8x10g`|108 at 9.8|331 (269–546) at 9.6|327 at 9.6||398 at 9.4 ucx-spin-split-small-chunk|
|`8x10g-200k`|135 at 9.8|281 (279–281) at 9.1|243 at 9.1||381 at 9.8 ucx-spin-split-small-chunk|
|`1x10g-16-busy`|57.8 at 9.7|678 (440–1,220) at 9.6|433 at 9.5||69.8 at 9.8 ucx-spin-2-split|
|`1x25g-16-busy`|104 at 18.8|843 (466–2,200) at 17.5|366 at 17.6||204 at 13.7 mpi-probe-one-chunk|
|`1x10g-16-urgent`|68.6 at 9.8|416 (288–428) at 9.4||426,000 at 9.7|246 at 9.8 mpi-probe-one-chunk|
|`1x10g-16-reserved`|101 at 9.8|179 (162–180) at 9.8||||
|`1x25g-16-reserved`|342 at 18.8|1,410 (1,400–4,100) at 12.9||||

Measured at commit f725f5cc, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /tiles -->

On the first host, `1x25g-16-reserved` gave 3,425, 2,840 and 5,490 us at 11.0 Gbit/s, over a floor of 706. At 97162e73 it gave 169, 929 and 144 at 15.9, over a floor of 101.
The floor has risen too, but two hosts agree, so this may be a loss. It is not traced.

## Single costs

These run over loopback.

- `swap`: two ranks exchange a face of a grid, and wait for both operations. The face is one piece,
  or runs of 16 bytes that the program has `packed` or gives to Landfall as `runs`.
- `fine`: the shortest task with which a stencil keeps half of the cores' time at work.
- `rate`: 4 KiB messages, with 1,000 or 50,000 in flight, from one sender or three. `bulk`: bytes,
  by message size. Higher is better in both. A peer whose name ends in 4 has four connections and
  threads.
- `early`: the receiver's growth when 50,000 messages are sent before any receive is posted.
- `start`: 1,000 ranks join, pass a barrier and exit.

<!-- others -->
|Case|Floor|Landfall|Cooperating|0.5|Best other library|
|---|---|---|---|---|---|
|`swap 36k`, us||226 (197–240)|167|221|122 ucx-sleep-direct|
|`swap 256k-packed`, us||324 (300–349)||||
|`swap 256k-runs`, us||676 (526–825)||||
|`swap 2m-packed`, us||3,420 (3,170–3,720)||||
|`swap 2m-runs`, us||7,010 (6,680–7,110)||||
|`fine 8x4-narrow`, us||294 (276–350)|312||137 mpi-probe, 426 ucx-sleep-direct|
|`rate 1k`, a second|2,010,000|914,000 (854,000–945,000)||937,000|737,000 zeromq-sleep-4|
|`rate 50k-8-threads`, a second|2,680,000|956,000 (893,000–1,020,000)||996,000|664,000 zeromq-sleep-4|
|`rate 1k-3-senders`, a second|4,210,000|1,250,000 (1,240,000–1,310,000)|||1,060,000 zeromq-sleep-4|
|`bulk 64k`, GB/s|8.63|6.92 (6.74–7.16)||7.01|9.41 ucx-spin-4|
|`bulk 256k`, GB/s|8.63|7.35 (7.28–7.75)||7.36|9.96 ucx-spin-4|
|`bulk 4m`, GB/s|10.7|8.50 (8.48–8.51)||9.03|11.4 ucx-spin-4|
|`early 32k`, MiB||28.7 (28.4–28.7)||28.4||
|`start 1000`, s||1.61 (1.60–1.64)||1.39||

Measured at commit f725f5cc, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /others -->
