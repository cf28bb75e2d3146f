# The performance of 1e30fed, shortly before 0.4

These are the tables of [the performance page](../docs/performance.md) before the last changes to solvers, hubs and the record rate. They are
from another host of the same kind, on which 0.3 ran the seismic graph 4% faster. Two things differ in the method: Landfall made its
connections after the clock had started, and workers moved apart without pinning themselves. So compare each table's columns with each other.

## Task graphs

|Case|Floor|Landfall|0.3|First commit|`MPI_Testsome`|Best peer|Share of its loss|
|---|---|---|---|---|---|---|---|
|`seismic-8x4-long`|5.42|5.86 (5.83–5.90)|6.45|7.14|15.3|6.92 mpi-probe-chunks, 7.87 ucx-sleep-split|0.29|
|`seismic-2x16-long`|5.65|5.66 (5.65–5.68)|6.24||20.7|7.63 ucx-spin-split, 8.91 ucx-sleep-split|0.01|
|`cg-8x4`|1.22|2.03 (2.03–2.05)|2.63|||2.06 ucx-spin-eager, 2.49 ucx-sleep-eager|0.97|
|`cg-2x16`|1.31|2.00 (1.95–2.02)|2.83|||1.91 ucx-spin-eager, 2.36 ucx-sleep-eager|1.16|
|`multigrid-8x4`|1.20|1.84 (1.83–1.87)|2.23|||1.71 ucx-spin-eager, 1.97 ucx-sleep-eager|1.25|
|`halo-8x4`|1.01|1.19 (1.19–1.20)|1.57|||1.32 ucx-spin-eager, 1.38 ucx-sleep-eager|0.59|
|`sweep-8x4`|1.07|1.32 (1.30–1.33)|1.54|||1.36 ucx-spin-eager, 1.46 ucx-sleep-eager|0.85|
|`compute-8x4`|1.78|1.97 (1.96–2.02)||||1.96 ucx-sleep-split|1.05|
|`path-8x4`|1.26|1.76 (1.72–1.87)||||1.75 zeromq-sleep-split-chunks|1.01|
|`link-out-8x4`|1.70|2.02 (2.01–2.03)||||1.78 ucx-sleep-split-chunks|4.13|
|`link-in-8x4`|1.66|1.77 (1.76–1.78)||||1.93 ucx-sleep-split-chunks|0.41|
|`depth-8x4`|1.68|1.62 (1.61–1.65)||||1.66 ucx-sleep-split||
|`path-2x16`|1.18|1.33 (1.32–1.35)||||1.43 zeromq-sleep-split-chunks|0.62|
|`link-out-2x16`|1.65|1.71 (1.71–1.75)||||1.71 ucx-sleep-split-chunks|0.98|
|`tiled-cholesky-8x4`|1.26|1.36 (1.36–1.37)||||1.32 ucx-sleep-split-pin|1.92|
|`multifrontal-8x4`|0.857|0.955 (0.942–0.976)||||0.950 ucx-sleep-split-pin|1.05|

## Patterns

|Case|Floor|Landfall|Cooperating|0.3|`MPI_Testsome`|Best peer|Share of its loss|
|---|---|---|---|---|---|---|---|
|`block-chain-16k`|0.275|0.585 (0.580–0.699)||||0.522 ucx-sleep|1.25|
|`block-chain-16k-2ms`||0.527 (0.526–0.545)||||0.487 ucx-sleep||
|`block-chain-70k`|0.232|0.459 (0.454–0.487)||||0.482 ucx-sleep|0.91|
|`block-chain-200k`|0.367|0.444 (0.401–0.478)|0.439|0.667|0.479|0.468 ucx-sleep|0.77|
|`block-chain-200k-2ms`||0.680 (0.674–0.682)||||0.627 ucx-sleep||
|`block-chain-1m`|0.514|0.692 (0.650–0.707)||||0.666 ucx-sleep|1.17|
|`block-chain-1m-2ms`||1.10 (1.08–1.13)||||0.900 ucx-sleep||
|`block-chain-4m`|0.537|0.744 (0.721–0.758)||||0.658 ucx-sleep|1.70|
|`block-chain-4m-2ms`||1.10 (1.09–1.12)||||0.792 ucx-sleep-eager||
|`busy-sink`|2.42|2.92 (2.88–2.92)|2.86|3.14|4.69|2.78 ucx-spin-eager, 3.83 zeromq-sleep|1.37|
|`incast-2`|1.22|1.35 (1.33–1.37)||||1.67 ucx-sleep-eager|0.28|
|`incast-7`|1.22|1.34 (1.34–1.36)||||1.53 ucx-sleep-eager|0.39|
|`incast-31`|1.22|1.62 (1.58–1.67)||||1.89 ucx-sleep|0.60|
|`open-chain`|0.360|0.535 (0.494–0.536)|0.481|0.777||0.519 ucx-sleep-eager|1.10|
|`ranked-fan-out`|0.584|0.648 (0.639–0.650)||||0.602 ucx-sleep-split-chunks|3.44|
|`ranked-fan-out-flows`|0.584|0.708 (0.685–0.736)|||0.962|0.962 mpi-plain|0.33|
|`record-chain`|0.489|0.940 (0.936–1.05)|0.985|1.19|0.951|0.797 ucx-spin-eager, 0.976 ucx-sleep-eager|1.46|

## Records under tiles

|Case|Floor|Landfall|0.3|Best peer|
|---|---|---|---|---|
|`8x10g`|152 at 9.7|396 (332–404) at 9.4|631 at 9.4|902 at 8.6 ucx-spin-split-small-chunk|
|`8x10g-200k`|147 at 9.7|390 (305–798) at 7.7|442 at 6.3|735 at 8.5 ucx-spin-split-small-chunk|
|`1x10g-16-busy`|90.5 at 9.7|600 (466–916) at 9.6|2,980 at 7.0|238 at 9.7 mpi-probe-one-chunk|
|`1x25g-16-busy`|79.7 at 18.5|1,250 (564–1,340) at 17.4|3,290 at 9.4|246 at 13.5 mpi-probe-one-chunk|
|`1x10g-16-reserved`|108 at 9.8|184 (170–187) at 9.7|||
|`1x25g-16-reserved`|99.0 at 17.7|137 (123–146) at 16.6|||

## Single costs

|Case|Floor|Landfall|0.3|Best peer|
|---|---|---|---|---|
|`rate 1k`, a second|2,050,000|671,000 (665,000–713,000)|291,000|774,000 zeromq-sleep-4|
|`rate 50k-8-threads`, a second|2,380,000|824,000 (822,000–827,000)|251,000|657,000 zeromq-sleep-4|
|`rate 1k-3-senders`, a second|5,070,000|689,000 (675,000–762,000)||960,000 zeromq-sleep-4|
|`bulk 64k`, GB/s|9.77|7.60 (7.03–7.77)|2.48|9.42 ucx-spin-4|
|`bulk 256k`, GB/s|7.70|7.14 (6.95–7.22)|4.13|9.99 ucx-spin-4|
|`bulk 4m`, GB/s|9.06|8.67 (8.20–10.6)|5.14|10.0 ucx-spin-4|
