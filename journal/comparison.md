# Comparing with Open MPI, UCX and ZeroMQ

A comparison is worth only as much as the peers' set-ups, so the work went into those. Figures in
the text are from one to three runs on a 32-core host that other programs were using too. They show why a
choice was made; the results are in [docs/performance.md](../docs/performance.md).

## One back end, many set-ups

Each peer is a small `Transport` (start, progress, sleep). Everything that an expert would build
around it is written once, in `Lane` and `PeerMessenger`: the thread and how it waits, a second
connection for records, several for bulk, pieces, and a cap in order of priority. So each trick can
be tried on each peer, and none wins because only its back end got the idea.

Open MPI is started by its own `mpirun`, inside the same namespaces and on the same cores. UCX and
ZeroMQ swap addresses through a Landfall job that closes before the measurement, which gives them
hosts files for free.

## What made the peers stronger

| Change | Before | After |
|---|---|---|
| MPI: `MPI_Improbe` and a hash table, instead of 50,000 posted requests. Messages a second | 24,000 | 95,000 |
| MPI: that, and tiles in 256 KB pieces with one in flight. Record p99 under one sender's tiles | 430 ms | 0.23 ms |
| UCX: four workers, each with a thread. GB/s at 4 MB | 3.1 | 11.8 |
| ZeroMQ: 1 MB pieces on four contexts. GB/s at 4 MB | 3.3 | 7.5 |
| UCX: rendezvous at every size. Growth under 2 million early messages | 2,199 MiB | 369 MiB |
| Reno instead of the host's BBR. Plain TCP on the 10 Gbit/s link | 7.85 Gbit/s | 9.86 Gbit/s |

The second row matters most. A rendezvous with one small piece in flight is a receiver's grant in
all but name, so a runtime that is willing to cut up its own tiles gets most of Landfall's record
latency from any peer. What it does not get is a window shared by all senders that adapts to the
path. A comparison with whole tiles alone would have shown a thousandfold gain, and meant little.

No peer can choose its congestion control, so `landfall-peer` replaces `socket()` to do what a site
would do by sysctl. UCX finds devices in `/sys`, so a rank in a namespace mounts its own.

## Mistakes in the method, and their repair

- **The sender's timer was most of a record's wait.** With a spinning peer on idle loopback, p50 was
  69 us from the due time and 18 us from the call. That hid the differences between systems. The
  sender now spins for the last 120 us, like a task that is about to end.
- **Open MPI seemed to hold early messages in 28 MiB.** With no request pending the loop never
  called the library, so nothing was read. With one unrelated receive posted it grows by 1,716 MiB.
- **Short naps slowed Open MPI's start.** 128 ranks that each look every 30 us took 2.7 to 12.6 s
  on 32 cores. With 2 ms naps they take 2.2 s. A bare program of `MPI_Irecv` and `MPI_Barrier` takes
  1.8 s, so `start` still overstates Open MPI's time by about a fifth.
- **Tuning on a busy host picks at random.** One set-up took 1.03 times the bound on a graph while
  other programs used 7 cores, and 1.48 while they used 21: more than separates the good set-ups.
  Workers in the background class suffer most. Each run now records what others used, and trials
  taken above two cores are taken again.
- **The best of many noisy trials is too good.** The winners therefore run afresh against Landfall.

## Tuning again for default-priority workers

The trials of `graph`, `tiles` and `fine` were taken afresh, on a quiet 32-core host, when
[the harness changed](measuring-as-the-user-runs.md). There was time for one trial of each set-up, on the cases
of the performance page, and only of those that had been near the lead or suit the traffic (`fit` in
`bench/setups.toml`). Between close set-ups the choice is therefore luck. The other scenarios keep their older trials.

- **A core for the lane now pays.** Open MPI with a reserved core and hashed matching led on `seismic-8x4`,
  and spinning UCX on the four solvers that wait for small messages.
- **A sleeping peer no longer fills the link beside busy workers.** With 16 workers on 16 cores, those set-ups
  carried at most 6.1 Gbit/s. Open MPI on a reserved core, with one 256 KB piece in flight, had a p99 of 0.26 ms at 9.5.
- **The lowest p99 came from an idle link:** 59 us at 1.6 Gbit/s. So a set-up now counts only within a tenth
  of the best goodput, and shows as "none" below otherwise.
- **One trial is not enough for tails.** Spinning UCX on two reserved cores had a p99 of 85 us once, and 2.7 to
  5.2 ms in four other runs of near-identical cases. The cause is unknown. The page runs the steady Open MPI set-up too.

## Not tried

Open MPI with several threads inside the library or over its UCX layer, its fault-tolerance
extension, UCX's active messages, and ZeroMQ's heartbeats. With UCX's error handling on, one
operation that names a killed rank never ends, even after cancelling its receives and closing the
endpoint by force. It is probably the tile that had begun to arrive. `failure` reports it as hanging.

## Every set-up tried

Each figure is the median of one or two trials, from `bench/results/trials`. "none" is a set-up that
crashed, passed its time limit, left the link idle or gave no figure. `bench/redraw` rewrites these tables.

### fat

<!-- fat -->
|Records a second each way|Options|150us|1ms|64-peers|blocks|one-tag|50us|20ms|shallow|blocks-12-cores|one-tag-one-peer|300us|2-peers|32k|tiles|
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
|mpi-plain|`--reserve 1`|14,300||||||||||||||
|mpi-probe|`--probe --reserve 1`|64,200|34,000|65,400|8,610|70,400|74,700|1,800|54,400|8,700|76,900|57,900|72,400|30,200||
|mpi-probe-nap|`--probe --wait nap`||33,100|||||1,810||||||||
|mpi-probe-chunks|`--probe --reserve 1 --chunk 1m --cap 4`||||||||||||||none|
|ucx-spin-2|`--lanes 2 --reserve 2`|71,400||||||||||||||
|ucx-spin-4-by-peer|`--lanes 4 --reserve 4 --by-peer`|180,000||168,000||180,000|195,000||127,000|||93,000|110,000||none|
|ucx-sleep|`--wait sleep`||34,900||8,590|||1,880||8,290|89,700|||||
|ucx-sleep-4|`--wait sleep --lanes 4`|127,000||107,000|19,300||125,000||129,000|13,900||91,400|127,000|73,000||
|ucx-sleep-4-by-peer|`--wait sleep --lanes 4 --by-peer`|169,000|34,200|169,000|20,600|176,000|186,000|1,870|108,000|13,900||94,400|104,000|85,800|none|
|ucx-sleep-8-by-peer|`--wait sleep --lanes 8 --by-peer`|185,000|32,400|181,000||186,000|312,000|1,860|111,000|||90,700|118,000|94,800||
|ucx-sleep-4-eager|`--wait sleep --lanes 4 --by-peer UCX_RNDV_THRESH=8m`||||17,700|||||13,800||||90,600||
|ucx-sleep-split|`--wait sleep --lanes 4 --record-lane 4k`||||||||||||||44,200|
|zeromq-sleep|`--wait sleep`||34,200||6,240|||1,870||6,070|72,300|||||
|zeromq-sleep-2-by-peer|`--wait sleep --lanes 2 --by-peer`|126,000|32,600|112,000|12,600|139,000|114,000|1,860|92,300|13,300||88,000|132,000|39,600||
|zeromq-sleep-4|`--wait sleep --lanes 4`|178,000||168,000|||259,000||125,000|||83,900|138,000|||
|zeromq-sleep-4-by-peer|`--wait sleep --lanes 4 --by-peer`|181,000|30,700|173,000|16,800|183,000|248,000|1,860|124,000|12,900||86,900|137,000|65,100||
|zeromq-sleep-4-chunks|`--wait sleep --lanes 4 --by-peer --chunk 1m --cap 2`||||||||||||||74,600|
|zeromq-sleep-split-chunks|`--wait sleep --lanes 4 --record-lane 4k --chunk 1m --cap 2`||||||||||||||none|
|Cores used by others||0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|
<!-- /fat -->

### graph

<!-- graph -->
|Run time / lower bound|Options|record-chain|block-chain-200k|open-chain|busy-sink|block-chain-16k|block-chain-1m|block-chain-4m|block-chain-16k-2ms|block-chain-200k-2ms|block-chain-1m-2ms|block-chain-4m-2ms|incast-2|incast-7|incast-31|ranked-fan-out|ranked-fan-out-paths|ranked-fan-out-flows|transpose-32|transpose-32-warm|seismic-8x4|seismic-2x16|compute-8x4|path-8x4|link-out-8x4|link-in-8x4|depth-8x4|path-2x16|link-out-2x16|halo-8x4|sweep-8x4|multigrid-8x4|cg-8x4|tiled-cholesky-8x4|multifrontal-8x4|star-fat|cg-2x16|
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
|mpi-plain|`--reserve 1`|4.88|5.56||2.72|3.07|1.23|1.20|37.6|20.6|5.86|3.30|2.44|1.68||1.16|1.35|1.73|||2.80|3.26|||1.26|||||1.36|2.52|2.62|2.49|1.41|||2.06|
|mpi-probe-chunks|`--probe --reserve 1 --receives early --chunk 1m --cap 4`||||||||||||||||||||1.43|2.00||1.38||||1.43||||||||||
|mpi-probe-nap|`--probe --wait nap`||||||||||||||1.62||||1.79|1.83|||||||1.98|||||||||4.97||
|mpi-probe-nap-chunks|`--probe --wait nap --receives early --chunk 1m --cap 4`||||||||||||||||||||1.90|2.49|1.32|1.51||||1.49||||||||||
|ucx-spin-eager|`--reserve 1 UCX_RNDV_THRESH=8m`|4.17|3.20||1.34|2.72|1.21|1.19|37.3|8.14|3.26|2.82||||||||||||||||||1.36|2.01|1.89|2.11|1.40|1.58||1.90|
|ucx-spin-split|`--reserve 1 --record-lane 64k`||||||||||||||||||||1.50|1.92|||1.11|1.16|1.46||1.03|||||||||
|ucx-sleep|`--wait sleep --direct`|4.68|3.96|1.38||2.99|1.19|1.17|36.6|8.77|3.59|2.90|||1.48||||2.26|1.80|||||||1.47|||||||||||
|ucx-sleep-eager|`--wait sleep --direct UCX_RNDV_THRESH=8m`|4.43|3.21|1.35|1.71|3.03|1.19|1.18|36.9|8.89|3.61|2.88|1.12|1.13|1.52||||1.94|1.40||||||||||1.53|1.55|2.25|2.35|1.12|1.29||2.08|
|ucx-sleep-split|`--wait sleep --record-lane 64k`||||1.44||||||||1.14|1.10|1.51|1.27|1.51|1.74|2.03|1.38|1.70|2.33|1.17|1.64|1.12|1.17|1.39|1.86|1.02|1.53|1.67|2.30|2.39|1.10|1.25||2.28|
|ucx-sleep-split-pin|`--wait sleep --direct --record-lane 64k --pin yes`||||||||||||||||||||1.69|2.35|1.18|1.58|||1.77|1.79||1.52|2.08|2.35|2.35|1.10|1.20||2.10|
|ucx-sleep-split-chunks|`--wait sleep --record-lane 64k --receives early --chunk 1m --cap 4`|||||||||||||||1.08|3.86|9.56|||1.71|2.18|1.20|1.39|1.04|1.14||1.54|1.02|||||||||
|ucx-sleep-split-4|`--wait sleep --record-lane 64k --lanes 4`|||||||||||||||1.19|1.53|1.76||||||||||||||||||||
|ucx-sleep-4-by-peer|`--wait sleep --lanes 4 --by-peer`|||||||||||||||||||||||||||||||||||2.77||
|zeromq-sleep-4-by-peer|`--wait sleep --lanes 4 --by-peer`|||||||||||||||||||||||||||||||||||2.37||
|zeromq-sleep|`--wait sleep --direct`|9.84|5.28|2.39|1.43|5.67|1.53|1.44|41.3|9.37|4.17|3.15|1.18|1.24|1.62||||1.44|1.31||||||||||1.74|2.54|2.38|3.14|1.13|1.32||2.65|
|zeromq-sleep-split-chunks|`--wait sleep --record-lane 64k --chunk 1m --cap 2`||||||||||||||||||||1.56|1.87|1.26|1.34|1.05|1.31||1.37|1.13|||||||||
|mpi-nap-binomial|`--probe --wait nap --broadcast binomial`|||||||||||||||||||||||||||||||||||||
|mpi-nap-chain|`--probe --wait nap --broadcast chain`|||||||||||||||||||||||||||||||||||||
|ucx-sleep-binomial|`--wait sleep --record-lane 64k --broadcast binomial`|||||||||||||||||||||||||||||||||||||
|ucx-sleep-chain|`--wait sleep --record-lane 64k --broadcast chain`|||||||||||||||||||||||||||||||||||||
|zeromq-sleep-binomial|`--wait sleep --record-lane 64k --chunk 1m --cap 2 --broadcast binomial`|||||||||||||||||||||||||||||||||||||
|zeromq-sleep-chain|`--wait sleep --record-lane 64k --chunk 1m --cap 2 --broadcast chain`|||||||||||||||||||||||||||||||||||||
|Cores used by others||0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.00|0.500|0.00|0.00|0.00|0.00|
<!-- /graph -->

### fine

<!-- fine -->
|Task length at 50% efficiency, us|Options|8x4-narrow|
|---|---|---|
|mpi-plain|`--reserve 1`|284|
|mpi-probe|`--probe --reserve 1`|157|
|mpi-probe-nap|`--probe --wait nap`|874|
|ucx-spin|`--reserve 1`|159|
|ucx-spin-2|`--lanes 2 --reserve 2`||
|ucx-sleep|`--wait sleep`|666|
|ucx-sleep-direct|`--wait sleep --direct`|582|
|ucx-sleep-4|`--wait sleep --lanes 4`||
|zeromq-sleep-direct|`--wait sleep --direct`|933|
|Cores used by others||0.00|
<!-- /fine -->

### tiles

<!-- tiles -->
|Record p99, us|Options|8x10g|8x10g-200k|1x10g-16-free-core|1x10g-16-free-core-long-slice|1x10g-16-busy|1x10g-16-busy-long-slice|
|---|---|---|---|---|---|---|---|
|mpi-plain|`--reserve 1`|1,880,000||||433,000||
|mpi-probe-one-chunk|`--probe --reserve 1 --chunk 256k --cap 1`|1,820|1,840|none|274|257|239|
|ucx-spin-split|`--reserve 1 --record-lane 4k`|3,370|none|none|none|none|none|
|ucx-spin-2-split|`--reserve 2 --record-lane 4k --chunk 256k --cap 2`|3,370|none|2,680|84.6|71.3|5,220|
|ucx-spin-split-small-chunk|`--reserve 1 --record-lane 4k --chunk 64k --cap 1 UCX_RNDV_THRESH=32k`|382|478|none|none|none|none|
|ucx-sleep-split|`--wait sleep --direct --record-lane 4k`|3,380|3,760|1,240|1,690|none|none|
|ucx-sleep-split-own-core|`--wait sleep --direct --record-lane 4k --reserve 1 --chunk 256k --cap 2`|1,230|none|none|none|none|none|
|ucx-sleep-split-small-chunk|`--wait sleep --direct --record-lane 4k --chunk 64k --cap 1 UCX_RNDV_THRESH=32k`|446|575|none|none|none|none|
|Cores used by others||0.00|0.00|0.00|0.00|0.00|0.00|
<!-- /tiles -->

### notice

<!-- notice -->
|Record p99, us|Options|50k|0|500k|
|---|---|---|---|---|
|mpi-plain|`--reserve 1`|4,840|28.4|106,000|
|mpi-probe|`--probe --reserve 1`|44.6|42.5|41.7|
|ucx-spin|`--reserve 1`|74.1|74.0|61.8|
|ucx-sleep|`--wait sleep`|226|217|228|
|ucx-sleep-direct|`--wait sleep --direct`|150|137|190|
|zeromq-sleep|`--wait sleep`|376|335|451|
|zeromq-sleep-direct|`--wait sleep --direct`|272|271|326|
|Cores used by others||0.00|0.200|0.100|
<!-- /notice -->

### rate

<!-- rate -->
|Messages a second|Options|1k|50k|1k-8-threads|50k-8-threads|
|---|---|---|---|---|---|
|mpi-plain|`--reserve 1`|94,400|29,200|146,000|58,100|
|mpi-confirm|`--reserve 1 --confirm`|93,800|56,100|78,200|133,000|
|mpi-probe|`--reserve 1 --probe`|81,600|134,000|72,800|163,000|
|ucx-spin|`--reserve 1`|84,300|118,000|143,000|172,000|
|ucx-spin-confirm|`--reserve 1 --confirm`|85,600|120,000|87,900|156,000|
|ucx-sleep|`--wait sleep`|100,000|126,000|140,000|176,000|
|ucx-sleep-4|`--wait sleep --lanes 4`|367,000|399,000|402,000|613,000|
|zeromq-sleep|`--wait sleep`|193,000|152,000|139,000|339,000|
|zeromq-spin|`--reserve 1`|143,000|120,000|131,000|222,000|
|zeromq-sleep-2|`--wait sleep --lanes 2`|315,000|303,000|303,000|579,000|
|zeromq-sleep-4|`--wait sleep --lanes 4`|544,000|617,000|602,000|977,000|
|Cores used by others||0.00|0.00|0.00|0.00|
<!-- /rate -->

### bulk

<!-- bulk -->
|GB/s|Options|4m|64k|1m|256m|
|---|---|---|---|---|---|
|mpi-plain|`--reserve 1`|3.56|1.26|2.49|2.72|
|mpi-four-links|`--reserve 1 OMPI_MCA_btl_tcp_links=4`|3.58|1.28|2.43|3.18|
|mpi-large-eager|`--reserve 1 OMPI_MCA_btl_tcp_eager_limit=1048576 OMPI_MCA_btl_tcp_rndv_eager_limit=1048576 OMPI_MCA_btl_tcp_max_send_size=1048576`|6.32|2.44|2.43|2.68|
|ucx-spin|`--reserve 1`|5.71|2.00|2.28|2.44|
|ucx-spin-am|`--reserve 1 UCX_RNDV_SCHEME=am`|5.24|2.01|2.24|3.13|
|ucx-spin-large|`--reserve 1 UCX_TCP_TX_SEG_SIZE=1m UCX_TCP_RX_SEG_SIZE=1m`|5.06|2.02|3.14|3.27|
|ucx-sleep-4|`--wait sleep --lanes 4`|11.2|7.16|8.62|9.23|
|ucx-spin-4|`--reserve 4 --lanes 4`|9.92|7.77|9.43|8.82|
|zeromq-whole|`--wait sleep`|3.80|1.63|2.84|0.936|
|zeromq-chunks|`--wait sleep --chunk 1m --cap 4`|2.45|1.82|2.42|2.71|
|zeromq-chunks-2|`--wait sleep --chunk 1m --cap 4 --lanes 2`|5.58|3.52|5.19|4.77|
|zeromq-chunks-4|`--wait sleep --chunk 1m --cap 4 --lanes 4`|8.21|6.38|10.1|9.94|
|Cores used by others||0.00|0.00|0.00|0.00|
<!-- /bulk -->

### early

<!-- early -->
|Receiver's growth, MiB|Options|32k|tiny|
|---|---|---|---|
|mpi-plain|`--reserve 1`|1,800|1,140|
|mpi-small-eager|`--reserve 1 OMPI_MCA_btl_tcp_eager_limit=1024 OMPI_MCA_btl_tcp_rndv_eager_limit=1024`|44.6|1,710|
|ucx-sleep|`--wait sleep`|1,760|2,200|
|ucx-sleep-rendezvous|`--wait sleep UCX_RNDV_THRESH=0`|10.5|369|
|zeromq-sleep|`--wait sleep`|1,570|633|
|Cores used by others||0.00|0.00|
<!-- /early -->

### idle

<!-- idle -->
|Percent of a core|Options|7-peers|
|---|---|---|
|mpi-plain|``|100|
|mpi-probe-nap|`--probe --wait nap --nap-us 1000`|4.54|
|ucx-sleep|`--wait sleep`|0.00443|
|zeromq-sleep|`--wait sleep`|0.00500|
|Cores used by others||0.00|
<!-- /idle -->

### start

<!-- start -->
|Seconds from launch to exit|Options|1000|
|---|---|---|
|mpi-nap|`--wait nap --nap-us 2000`|40.3|
|mpi-long-nap|`--wait nap --nap-us 10000`|40.3|
|Cores used by others||0.00|
<!-- /start -->

### failure

<!-- failure -->
|Seconds to the last error|Options|cut|kill|
|---|---|---|---|
|ucx-sleep-keepalive|`--wait sleep --record-lane 4k --detect-failures UCX_KEEPALIVE_INTERVAL=1s UCX_TCP_KEEPIDLE=1s UCX_TCP_KEEPINTVL=1s UCX_TCP_KEEPCNT=5 UCX_TCP_USER_TIMEOUT=6s`|none|none|
|Cores used by others||0.00|0.00|
<!-- /failure -->

### pingpong

<!-- pingpong -->
|Half a round trip, us|Options|4k|4k-no-pool|
|---|---|---|---|
|mpi-plain|`--reserve 1`|53.7|12.0|
|ucx-spin|`--reserve 1`|47.7|10.6|
|ucx-sleep|`--wait sleep`|145|62.9|
|ucx-sleep-direct|`--wait sleep --direct`|124|52.1|
|zeromq-sleep-direct|`--wait sleep --direct`|218|184|
|Cores used by others||0.00|0.400|
<!-- /pingpong -->
