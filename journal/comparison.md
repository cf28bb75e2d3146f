# Comparing with Open MPI, UCX and ZeroMQ

A comparison is worth only as much as the peers' set-ups, so the work went into those. Figures in
the text are single runs on a 32-core host that other programs were using too. They show why a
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
<!-- /graph -->

### fine

<!-- fine -->
<!-- /fine -->

### tiles

<!-- tiles -->
<!-- /tiles -->

### notice

<!-- notice -->
<!-- /notice -->

### rate

<!-- rate -->
<!-- /rate -->

### bulk

<!-- bulk -->
<!-- /bulk -->

### early

<!-- early -->
<!-- /early -->

### idle

<!-- idle -->
<!-- /idle -->

### start

<!-- start -->
<!-- /start -->

### failure

<!-- failure -->
<!-- /failure -->

### pingpong

<!-- pingpong -->
<!-- /pingpong -->
