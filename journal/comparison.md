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

## Not tried

Open MPI with several threads inside the library or over its UCX layer, its fault-tolerance
extension, UCX's active messages, and ZeroMQ's heartbeats. With UCX's error handling on, one
operation that names a killed rank never ends, even after cancelling its receives and closing the
endpoint by force. It is probably the tile that had begun to arrive. `failure` reports it as hanging.

## Every set-up tried

Each figure is the median of one or two trials, from `bench/results/trials`. "none" is a set-up that
crashed, passed its time limit or gave no figure. `bench/redraw` rewrites these tables.

### graph

<!-- graph -->
| Run time / lower bound | Options | seismic-8x4 | compute-8x4 | path-8x4 | link-out-8x4 | link-in-8x4 | depth-8x4 | seismic-2x16 | compute-2x16 | path-2x16 | link-out-2x16 | link-in-2x16 | depth-2x16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1 --worker-class normal` | 2.01 | 1.36 | 1.47 | 1.18 | 1.14 | 4.4 | 2.27 | 1.21 | 1.65 | 1.26 | 1.22 | 5.64 |
| mpi-probe | `--probe --reserve 1` | 1.49 | 1.34 | 1.49 | 1.17 | 1.15 | 1.6 | 1.65 | 1.2 | 1.73 | 1.25 | 1.22 | 1.1 |
| mpi-probe-chunks | `--probe --reserve 1 --receives early --chunk 1m --cap 4` | 1.4 | 1.34 | 1.2 | 1.18 | 1.11 | 1.36 | 1.41 | 1.09 | 1.27 | 1.2 | 1.17 | 1.1 |
| mpi-probe-chunks-free | `--probe --reserve 1 --receives early --chunk 1m --cap 4 --pin no` | 1.43 | 1.34 | 1.2 | 1.18 | 1.11 | 1.36 | 1.42 | 1.09 | 1.27 | 1.2 | 1.16 | 1.1 |
| mpi-probe-nap | `--probe --wait nap` | 1.44 | 1.13 | 1.65 | 1.37 | 1.31 | 1.31 | 1.68 | 1.17 | 1.73 | 1.51 | 1.42 | 1.1 |
| mpi-probe-nap-chunks | `--probe --wait nap --receives early --chunk 1m --cap 4` | 1.32 | 1.13 | 1.32 | 1.37 | 1.25 | 1.36 | 1.5 | 1.07 | 1.32 | 1.43 | 1.34 | 1.09 |
| mpi-probe-nap-chunks-free | `--probe --wait nap --receives early --chunk 1m --cap 4 --pin no` | 1.35 | 1.13 | 1.26 | 1.39 | 1.25 | 1.41 | 1.5 | 1.08 | 1.31 | 1.42 | 1.34 | 1.1 |
| ucx-spin-split | `--reserve 1 --record-lane 64k` | 1.47 | 1.43 | 1.43 | 1.1 | 1.11 | 1.53 | 1.56 | 1.2 | 1.6 | 1.09 | 1.01 | 1.11 |
| ucx-spin-split-free | `--reserve 1 --record-lane 64k --pin no` | 1.49 | 1.45 | 1.44 | 1.1 | 1.11 | 2 | 1.33 | 1.21 | 1.61 | 1.02 | 1.01 | 1.11 |
| ucx-sleep-split | `--wait sleep --record-lane 64k` | 1.51 | 1.11 | 1.47 | 1.14 | 1.13 | 1.18 | 1.29 | 1.15 | 1.61 | 1.01 | 1.03 | 1.1 |
| ucx-sleep-split-free | `--wait sleep --record-lane 64k --pin no` | 1.42 | 1.11 | 1.46 | 1.16 | 1.17 | 1.19 | 1.26 | 1.16 | 1.65 | 1.03 | 1.03 | 1.11 |
| ucx-sleep-split-normal | `--wait sleep --record-lane 64k --worker-class normal` | 1.4 | 1.1 | 1.46 | 1.16 | 1.17 | 1.16 | 1.47 | 1.16 | 1.59 | 1.01 | 1.01 | 1.1 |
| ucx-sleep-split-eager | `--wait sleep --record-lane 64k UCX_RNDV_THRESH=256k` | 1.41 | 1.12 | 1.52 | 1.15 | 1.25 | 1.19 | 1.45 | 1.16 | 1.62 | 1.01 | 1.01 | 1.11 |
| ucx-sleep-split-cap | `--wait sleep --record-lane 64k --bulk-sends 2` | 1.68 | 1.14 | 1.41 | 1.12 | 1.14 |  | 1.28 | 1.16 | 1.49 | 1.04 | 1.07 |  |
| ucx-sleep-split-cap-free | `--wait sleep --record-lane 64k --bulk-sends 2 --pin no` | 1.56 | 1.15 | 1.44 | 1.15 | 1.16 |  | 1.35 | 1.17 | 1.5 | 1.01 | 1.05 |  |
| ucx-sleep-split-chunks | `--wait sleep --record-lane 64k --receives early --chunk 1m --cap 4` | 1.41 | 1.11 | 1.21 | 1.12 | 1.15 | 1.19 | 1.33 | 1.04 | 1.23 | 1.04 | 1.01 | 1.11 |
| ucx-sleep-split-chunks-free | `--wait sleep --record-lane 64k --receives early --chunk 1m --cap 4 --pin no` | 1.43 | 1.11 | 1.17 | 1.1 | 1.16 | 1.19 | 1.25 | 1.05 | 1.28 | 1.01 | 1.01 | 1.1 |
| zeromq-split-chunks | `--wait sleep --record-lane 64k --chunk 1m --cap 2` | 1.75 | 1.17 | 1.2 | 1.24 | 1.22 | 1.32 | 1.36 | 1.07 | 1.18 | 1.01 | 1.05 | 1.16 |
| zeromq-split-chunks-free | `--wait sleep --record-lane 64k --chunk 1m --cap 2 --pin no` | 1.77 | 1.17 | 1.19 | 1.22 | 1.25 | 1.33 | 1.29 | 1.07 | 1.14 | 1.03 | 1.01 | 1.17 |
| Cores used by others |  | 0 | 0 | 0 | 0 | 0 | 0.1 | 0 | 0 | 0 | 0 | 0 | 0 |
<!-- /graph -->

### fine

<!-- fine -->
| Task length at 50% efficiency, us | Options | 8x4 | 8x4-narrow | 2x16 |
| --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1 --worker-class normal` | 92.7 | 143 | 131 |
| mpi-probe | `--probe --reserve 1` | 37.6 | 64.7 | 70.9 |
| mpi-probe-free | `--probe --reserve 1 --pin no` | 38.2 | 66.9 | 66 |
| mpi-probe-nap | `--probe --wait nap` | 52.5 | 303 | 83.1 |
| ucx-spin | `--reserve 1` | 29.5 | 58.9 | 56 |
| ucx-spin-free | `--reserve 1 --pin no` | 33 | 58.4 | 65.2 |
| ucx-spin-2 | `--lanes 2 --reserve 2` |  |  | 52.8 |
| ucx-spin-2-free | `--lanes 2 --reserve 2 --pin no` |  |  | 55.9 |
| ucx-sleep | `--wait sleep` | 54.6 | 229 | 82.5 |
| ucx-sleep-direct | `--wait sleep --direct` | 50.9 | 197 | 85.3 |
| ucx-sleep-4 | `--wait sleep --lanes 4` |  |  | 51 |
| zeromq-sleep | `--wait sleep` | 86.3 | 303 | 79.1 |
| zeromq-sleep-direct | `--wait sleep --direct` | 76.6 | 290 | 85 |
| Cores used by others |  | 0 | 0 | 0 |
<!-- /fine -->

### tiles

<!-- tiles -->
| Record p99, us | Options | 1x10g | 8x10g | 1x25g | 8x25g | 8x10g-busy | 8x10g-busy-normal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 499,000 | 1,770,000 | 238,000 | 1,670,000 | 1,810,000 | 2,140,000 |
| mpi-probe-chunks | `--probe --reserve 1 --chunk 256k --cap 2` | 501 | 3,730 | 390 | 2,480 | 3,980 | 4,170 |
| mpi-probe-one-chunk | `--probe --reserve 1 --chunk 256k --cap 1` | 250 | 1,930 | 224 | 1,540 | 1,920 | 1,940 |
| ucx-spin-split | `--reserve 1 --record-lane 4k` | 126 | 620 | 71.5 | 282 | 3,380 | 756 |
| ucx-spin-split-one-chunk | `--reserve 1 --record-lane 4k --chunk 128k --cap 1` | 157 | 3,040 | 91.6 | 332 | 1,000 | 661 |
| ucx-spin-split-small-chunk | `--reserve 1 --record-lane 4k --chunk 64k --cap 1 UCX_RNDV_THRESH=32k` | 64 | 463 | 87.5 | 166 | 554 | 313 |
| ucx-sleep-split | `--wait sleep --direct --record-lane 4k` | 186 | 478 | 154 | 376 | 3,120 | 1,910 |
| ucx-sleep-split-one-chunk | `--wait sleep --direct --record-lane 4k --chunk 128k --cap 1` | 158 | 688 | 166 | 372 | 3,790 | 3,400 |
| ucx-sleep-split-small-chunk | `--wait sleep --direct --record-lane 4k --chunk 64k --cap 1 UCX_RNDV_THRESH=32k` | 110 | 493 | 148 | 223 | 768 | 2,680 |
| ucx-sleep-split-bbr | `--wait sleep --direct --record-lane 4k --congestion bbr` | 182 | 3,860 | 120 | 336 | 3,970 | 2,690 |
| zeromq-sleep-split | `--wait sleep --direct --record-lane 4k --chunk 1m --cap 2` | 1,280 | 3,930 | 317 | 1,090 | 3,860 | 8,130 |
| zeromq-sleep-split-bbr | `--wait sleep --direct --record-lane 4k --chunk 1m --cap 2 --congestion bbr` | 420 | 4,100 | 277 | 603 | 4,680 | 8,400 |
| Cores used by others |  | 0 | 1.4 | 0 | 0 | 0 | 0 |
<!-- /tiles -->

### notice

<!-- notice -->
| Record p99, us | Options | 50k | 0 | 500k |
| --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 4,840 | 28.4 | 106,000 |
| mpi-probe | `--probe --reserve 1` | 44.6 | 42.5 | 41.7 |
| ucx-spin | `--reserve 1` | 74.1 | 74 | 61.8 |
| ucx-sleep | `--wait sleep` | 226 | 217 | 228 |
| ucx-sleep-direct | `--wait sleep --direct` | 150 | 137 | 190 |
| zeromq-sleep | `--wait sleep` | 376 | 335 | 451 |
| zeromq-sleep-direct | `--wait sleep --direct` | 272 | 271 | 326 |
| Cores used by others |  | 0 | 0.2 | 0.1 |
<!-- /notice -->

### rate

<!-- rate -->
| Messages a second | Options | 1k | 50k | 1k-8-threads | 50k-8-threads |
| --- | --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 131,000 | 29,200 | 146,000 | 58,100 |
| mpi-confirm | `--reserve 1 --confirm` | 111,000 | 56,100 | 78,200 | 133,000 |
| mpi-probe | `--reserve 1 --probe` | 108,000 | 134,000 | 72,800 | 163,000 |
| ucx-spin | `--reserve 1` | 131,000 | 118,000 | 143,000 | 172,000 |
| ucx-spin-confirm | `--reserve 1 --confirm` | 144,000 | 120,000 | 87,900 | 156,000 |
| ucx-sleep | `--wait sleep` | 149,000 | 126,000 | 140,000 | 176,000 |
| ucx-sleep-4 | `--wait sleep --lanes 4` | 446,000 | 399,000 | 402,000 | 613,000 |
| zeromq-sleep | `--wait sleep` | 200,000 | 152,000 | 139,000 | 339,000 |
| zeromq-spin | `--reserve 1` | 91,700 | 120,000 | 131,000 | 222,000 |
| zeromq-sleep-2 | `--wait sleep --lanes 2` | 342,000 | 303,000 | 303,000 | 579,000 |
| zeromq-sleep-4 | `--wait sleep --lanes 4` | 752,000 | 617,000 | 602,000 | 977,000 |
| Cores used by others |  | 0 | 0 | 0 | 0 |
<!-- /rate -->

### bulk

<!-- bulk -->
| GB/s | Options | 4m | 64k | 1m | 256m |
| --- | --- | --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 3.13 | 1.26 | 2.49 | 2.72 |
| mpi-four-links | `--reserve 1 OMPI_MCA_btl_tcp_links=4` | 2.46 | 1.28 | 2.43 | 3.18 |
| mpi-large-eager | `--reserve 1 OMPI_MCA_btl_tcp_eager_limit=1048576 OMPI_MCA_btl_tcp_rndv_eager_limit=1048576 OMPI_MCA_btl_tcp_max_send_size=1048576` | 3.14 | 2.44 | 2.43 | 2.68 |
| ucx-spin | `--reserve 1` | 2.35 | 2 | 2.28 | 2.44 |
| ucx-spin-am | `--reserve 1 UCX_RNDV_SCHEME=am` | 2.35 | 2.01 | 2.24 | 3.13 |
| ucx-spin-large | `--reserve 1 UCX_TCP_TX_SEG_SIZE=1m UCX_TCP_RX_SEG_SIZE=1m` | 2.42 | 2.02 | 3.14 | 3.27 |
| ucx-sleep-4 | `--wait sleep --lanes 4` | 8.91 | 7.16 | 8.62 | 9.23 |
| ucx-spin-4 | `--reserve 4 --lanes 4` | 9.86 | 7.77 | 9.43 | 8.82 |
| zeromq-whole | `--wait sleep` | 2.42 | 1.63 | 2.84 | 0.936 |
| zeromq-chunks | `--wait sleep --chunk 1m --cap 4` | 2.17 | 1.82 | 2.42 | 2.71 |
| zeromq-chunks-2 | `--wait sleep --chunk 1m --cap 4 --lanes 2` | 6.18 | 3.52 | 5.19 | 4.77 |
| zeromq-chunks-4 | `--wait sleep --chunk 1m --cap 4 --lanes 4` | 9.03 | 6.38 | 10.1 | 9.94 |
| Cores used by others |  | 0 | 0 | 0 | 0 |
<!-- /bulk -->

### early

<!-- early -->
| Receiver's growth, MiB | Options | 32k | tiny |
| --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 1,800 | 1,140 |
| mpi-small-eager | `--reserve 1 OMPI_MCA_btl_tcp_eager_limit=1024 OMPI_MCA_btl_tcp_rndv_eager_limit=1024` | 44.6 | 1,710 |
| ucx-sleep | `--wait sleep` | 1,760 | 2,200 |
| ucx-sleep-rendezvous | `--wait sleep UCX_RNDV_THRESH=0` | 10.5 | 369 |
| zeromq-sleep | `--wait sleep` | 1,570 | 633 |
| Cores used by others |  | 0 | 0 |
<!-- /early -->

### idle

<!-- idle -->
| Percent of a core | Options | 7-peers |
| --- | --- | --- |
| mpi-plain | `` | 100 |
| mpi-probe-nap | `--probe --wait nap --nap-us 1000` | 4.54 |
| ucx-sleep | `--wait sleep` | 0.00443 |
| zeromq-sleep | `--wait sleep` | 0.005 |
| Cores used by others |  | 0 |
<!-- /idle -->

### start

<!-- start -->
| Seconds from launch to exit | Options | 1000 |
| --- | --- | --- |
| mpi-nap | `--wait nap --nap-us 2000` | 40.3 |
| mpi-long-nap | `--wait nap --nap-us 10000` | 40.3 |
| Cores used by others |  | 0 |
<!-- /start -->

### failure

<!-- failure -->
| Seconds to the last error | Options | cut | kill |
| --- | --- | --- | --- |
| ucx-sleep-keepalive | `--wait sleep --record-lane 4k --detect-failures UCX_KEEPALIVE_INTERVAL=1s UCX_TCP_KEEPIDLE=1s UCX_TCP_KEEPINTVL=1s UCX_TCP_KEEPCNT=5 UCX_TCP_USER_TIMEOUT=6s` | none | none |
| Cores used by others |  | 0 | 0 |
<!-- /failure -->

### pingpong

<!-- pingpong -->
| Half a round trip, us | Options | 4k | 4k-no-pool |
| --- | --- | --- | --- |
| mpi-plain | `--reserve 1` | 53.7 | 12 |
| ucx-spin | `--reserve 1` | 47.7 | 10.6 |
| ucx-sleep | `--wait sleep` | 145 | 62.9 |
| ucx-sleep-direct | `--wait sleep --direct` | 124 | 52.1 |
| zeromq-sleep-direct | `--wait sleep --direct` | 218 | 184 |
| Cores used by others |  | 0 | 0.4 |
<!-- /pingpong -->
