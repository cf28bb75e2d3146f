# Every case of the benchmarks

`bench/redraw` writes these tables from `bench/results/figures.txt`. [The performance page](../docs/performance.md) has the main cases and
the method. A cell is the median of three alternating runs, and Landfall's range is in brackets. An empty cell was not run. Another library is named
by its [set-up](../bench/setups.toml). Where the best one spins or naps, the best that sleeps may follow it.

- "0.3" is that release under its own scheduler, which neither pins its workers nor connects in advance. That is part of the gain on
  graphs. "First commit" is the library of `d575b9c`, the first that ran a graph, which does not connect in advance either.
- In "Cooperating", idle workers sleep on the sockets. The peers have no such mode here.
- "Share of its loss" is Landfall's time beyond the floor, over the best peer's. The aim is 0.5.
- At 97162e73, ranks of 16 cores had two reserved. The host lost 3% of its CPU time to other machines during the transposes,
  `ranked-fan-out-paths`, `swap`, `fine`, `early` and `start`, and under 0.3% during the others.

## The fat rank

Records a second each way. The figures of 98898b1e are copied from [fat-rank.md](fat-rank.md), which has only the median of the best
of four set-ups. That was the one named here, or within 2% of it.

<!-- fat -->
|Case|Floor|Landfall|Best other library|
|---|---|---|---|
|`150us`|235,000|212,000 (209,000–220,000)|182,000 ucx-sleep-8-by-peer|
|`50us`|637,000|465,000 (465,000–468,000)|337,000 ucx-sleep-8-by-peer|
|`64-peers`|225,000|210,000 (209,000–212,000)|182,000 ucx-sleep-8-by-peer|
|`32k`|110,000|93,000 (92,000–94,000)|97,000 ucx-sleep-8-by-peer|
|`one-tag`|235,000|183,000 (172,000–187,000)|183,000 ucx-sleep-8-by-peer|
|`tiles`|203,000|154,000 (130,000–162,000)|163,000 ucx-sleep-8-by-peer|

Measured at commit 98898b1e, 32 cores of AMD EPYC, Linux 6.18.
<!-- /fat -->

## Task graphs

Seconds.

<!-- graphs -->
|Case|Floor|Landfall|0.3|First commit|`MPI_Testsome`|Best other library|Share of its loss|
|---|---|---|---|---|---|---|---|
|`seismic-8x4-long`|5.50|6.08 (6.04–6.14)|6.74|7.40|16.1|7.04 mpi-probe-chunks, 8.35 ucx-sleep-split|0.38|
|`seismic-2x16-long`|5.64|5.72 (5.65–6.00)|6.40||19.3|7.37 ucx-spin-split, 10.6 ucx-sleep-split|0.05|
|`cg-8x4`|1.14|1.71 (1.69–1.74)|2.64|||2.00 ucx-spin-eager, 2.22 ucx-sleep-eager|0.66|
|`cg-2x16`|1.29|1.97 (1.93–1.99)|2.89|||1.79 ucx-spin-eager, 2.07 ucx-sleep-eager|1.36|
|`multigrid-8x4`|1.20|1.77 (1.77–1.77)|2.30|||1.72 ucx-spin-eager, 2.08 ucx-sleep-eager|1.11|
|`halo-8x4`|1.02|1.23 (1.21–1.23)|1.60|||1.33 ucx-spin-eager, 1.49 ucx-sleep-eager|0.67|
|`sweep-8x4`|1.07|1.33 (1.31–1.35)|1.61|||1.38 ucx-spin-eager, 1.46 ucx-sleep-eager|0.83|
|`compute-8x4`|1.62|1.83 (1.83–1.84)||||1.82 ucx-sleep-split|1.06|
|`path-8x4`|1.21|1.60 (1.58–1.61)||||1.62 zeromq-sleep-split-chunks|0.93|
|`link-out-8x4`|1.70|1.86 (1.83–1.99)||||1.75 ucx-sleep-split-chunks|2.95|
|`link-in-8x4`|1.66|1.77 (1.77–1.78)||||1.92 ucx-sleep-split-chunks|0.45|
|`depth-8x4`|1.65|1.64 (1.64–1.66)||||2.08 ucx-sleep-split|-0.03|
|`path-2x16`|1.23|1.37 (1.29–1.44)||||1.56 zeromq-sleep-split-chunks|0.42|
|`link-out-2x16`|1.65|1.80 (1.77–1.89)||||1.74 ucx-sleep-split-chunks|1.67|
|`tiled-cholesky-8x4`|1.29|1.44 (1.44–1.52)||||1.35 ucx-sleep-split-pin|2.30|
|`multifrontal-8x4`|0.939|1.00 (0.990–1.00)||||1.01 ucx-sleep-split-pin|0.91|

Measured at commit 97162e73, 32 cores of AMD EPYC, Linux 6.18.44.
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
|Case|Floor|Landfall|Cooperating|0.3|`MPI_Testsome`|Best other library|Share of its loss|
|---|---|---|---|---|---|---|---|
|`block-chain-16k`|0.263|0.588 (0.558–0.618)||||0.499 ucx-sleep|1.37|
|`block-chain-16k-2ms`||0.498 (0.483–0.499)||||0.494 ucx-sleep||
|`block-chain-70k`|0.232|0.466 (0.464–0.490)||||0.465 ucx-sleep-eager|1.00|
|`block-chain-200k`|0.367|0.436 (0.406–0.452)|0.413|0.676|0.512|0.497 ucx-sleep|0.53|
|`block-chain-200k-2ms`||0.659 (0.645–0.663)||||0.643 ucx-sleep||
|`block-chain-1m`|0.514|0.632 (0.614–0.634)||||0.615 ucx-sleep|1.17|
|`block-chain-1m-2ms`||0.958 (0.937–0.969)||||0.883 ucx-sleep||
|`block-chain-4m`|0.537|0.652 (0.634–0.654)||||0.630 ucx-sleep|1.24|
|`block-chain-4m-2ms`||0.797 (0.789–0.916)||||0.734 ucx-sleep-eager||
|`busy-sink`|2.42|2.98 (2.96–3.01)|2.94|3.09|4.64|2.89 ucx-spin-eager, 4.25 zeromq-sleep|1.19|
|`incast-2`|1.22|1.34 (1.33–1.34)||||1.35 ucx-sleep-eager|0.87|
|`incast-7`|1.22|1.33 (1.32–1.40)||||1.37 ucx-sleep-eager|0.79|
|`incast-31`|1.22|1.64 (1.55–2.11)||||1.98 ucx-sleep|0.56|
|`open-chain`|0.360|0.662 (0.592–0.676)|0.586|1.14||0.600 ucx-sleep-eager|1.26|
|`ranked-fan-out`|0.584|0.630 (0.629–0.643)||||0.612 ucx-sleep-split-chunks|1.62|
|`ranked-fan-out-flows`|0.584|0.722 (0.720–0.725)|||0.977|0.977 mpi-plain|0.35|
|`ranked-fan-out-paths`|0.584|0.812 (0.767–0.829)|||0.782|0.782 mpi-plain|1.15|
|`record-chain`|0.473|0.983 (0.930–1.13)|0.941|1.04|0.842|0.745 ucx-spin-eager, 0.944 ucx-sleep-eager|1.87|
|`transpose-32`|0.260|0.418 (0.394–0.422)||||0.534 zeromq-sleep|0.58|
|`transpose-32-warm`|1.30|2.19 (2.05–2.29)||||2.17 zeromq-sleep|1.02|

Measured at commit 97162e73, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /patterns -->

## Records under tiles

`tiles` sends 2,000 records of 4 KiB a second while tiles of 256 MiB (or `200k`) fill the receiver's
link, with 50,000 receives posted. A cell is the p99 in microseconds, from when a record was due to
its entry into the ready queue, at the tiles' Gbit/s.

`8x` has eight senders and idle workers. `1x10g-16` has one sender and ranks of 16 cores, with
workers computing on all of them, or on all but two that are `reserved`. The floor is a bare
sleeping thread's p99 with no tiles flowing, and plain TCP's rate.

<!-- tiles -->
|Case|Floor|Landfall|0.3|Best other library|
|---|---|---|---|---|
|`8x10g`|165 at 9.7|518 (456–741) at 9.3|550 at 9.5|537 at 9.0 ucx-spin-split-small-chunk|
|`8x10g-200k`|183 at 9.6|314 (304–1,440) at 7.7|361 at 5.9|260 at 8.2 ucx-spin-split-small-chunk|
|`1x10g-16-busy`|90.7 at 9.5|1,250 (724–1,400) at 9.5|3,030 at 6.9|252 at 8.8 mpi-probe-one-chunk|
|`1x25g-16-busy`|70.5 at 17.2|681 (661–943) at 17.1|2,820 at 8.3|212 at 11.3 mpi-probe-one-chunk|
|`1x10g-16-reserved`|134 at 9.8|182 (175–795) at 9.6|||
|`1x25g-16-reserved`|101 at 17.7|168 (144–928) at 15.8|||

Measured at commit 97162e73, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /tiles -->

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
|Case|Floor|Landfall|Cooperating|0.3|Best other library|
|---|---|---|---|---|---|
|`swap 36k`, us||216 (214–240)|196|306|139 ucx-sleep-direct|
|`swap 256k-packed`, us||434 (425–480)||||
|`swap 256k-runs`, us||696 (590–752)||||
|`swap 2m-packed`, us||5,320 (4,120–5,730)||||
|`swap 2m-runs`, us||7,490 (6,910–7,510)||||
|`fine 8x4-narrow`, us||400 (292–615)|786||179 mpi-probe, 482 ucx-sleep-direct|
|`rate 1k`, a second|1,830,000|939,000 (863,000–939,000)||294,000|650,000 zeromq-sleep-4|
|`rate 50k-8-threads`, a second|1,780,000|1,040,000 (1,030,000–1,050,000)||245,000|721,000 zeromq-sleep-4|
|`rate 1k-3-senders`, a second|4,990,000|995,000 (964,000–1,040,000)|||1,020,000 zeromq-sleep-4|
|`bulk 64k`, GB/s|10.2|7.72 (7.47–8.02)||2.78|8.23 ucx-spin-4|
|`bulk 256k`, GB/s|8.89|7.43 (7.11–7.46)||3.52|10.1 ucx-spin-4|
|`bulk 4m`, GB/s|9.12|8.98 (8.21–11.4)||5.13|11.1 ucx-spin-4|
|`early 32k`, MiB||28.4 (28.3–28.4)||27.1||
|`start 1000`, s||2.19 (2.08–3.54)||2.39||

Measured at commit 97162e73, 32 cores of AMD EPYC, Linux 6.18.44.
<!-- /others -->
