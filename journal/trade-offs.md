# Trade-offs, built both ways

Each mechanism below costs code, so its simpler rival was built and run beside it. The rivals are in
[patches/](patches), and the window controller's is in [window-across-machines.md](window-across-machines.md).

| Kept | Rival | Verdict |
|---|---|---|
| Bulk connections | `one-connection` | Kept: with busy cores, record p99 is 0.5 ms against 2.8 |
| Mover threads | `no-movers` | Kept: 8.0 GB/s against 2.6, and 0.5 ms against 1.5 |
| Eager up to 32 KiB | 4, 16 and 64 KiB | Split: eager wins a lone message, and pulling wins a stream from 16 KiB up |
| Spread doubts | `direct-heartbeats` | Kept: a tenth of the idle CPU, and the rival cannot start 1,000 ranks on a host |
| The express lane | `no-express-lane` | Kept, narrowly: 6 to 55 us off the median record, and nothing off a graph |
| Patient confirmations | `prompt-confirmations` | No gain here, but [a fifth on fine tasks](fine-tasks.md) later |
| Grouping under backlog | `no-grouping` | Kept: seismic at 1.41 times its bound against 1.60, for slower records |

## Method

```
git checkout e7aac83 && git apply /path/to/no-movers.patch
scripts/build release landfall_cli
build/release/bin/landfall bench tiles --case 8x10g --baseline-seconds 0
```

Every patch applies alone to `e7aac83`, called *base* below. One binary was kept for each. On a
virtual machine of 32 AMD EPYC cores that ran nothing else, each case ran on base and then on each
rival, three times round. **Cells list all three runs, in order.** Base's runs serve all the rivals
of a case, so its rows repeat. Three runs show only large effects: where ranges overlap, read "no
difference". The machine's host was short of cores during `seismic-8x4`, and less so during `fine`,
`rate`, `idle` and `start`. Nothing here was measured across machines.

Each rival gives base's digest for a seismic graph on 1 and on 4 ranks, and in every `graph` run
below. Four pass all 772 `api_tests`. The two without movers pass 771: the other test expects `join`
to fail with room for only two threads, and they need fewer. The cluster tests and the simulator were
not run on any, and `one-connection` would need the simulator's hosts changed to match.

## Connections and threads

`no-movers` keeps the bulk connections and serves them on the control thread, after each turn's
records. It needs no lock, and skips the grouping pause in a turn that moved bytes.

`one-connection` builds on that, since a socket has one owner. The same grants and window run
through the control connection, in segments of 64 KiB with `TCP_NOTSENT_LOWAT` at 64 KiB, so that a
record can go between two. Its receiver copies each byte once more than base does, which more work
could avoid. *Wide* is the same with 512 KiB segments and base's 2 MiB mark.

| Case | Figure | Base | `no-movers` | `one-connection` | Wide |
|---|---|---|---|---|---|
| `tiles 8x10g` | Record p50, us | 150, 133, 145 | 160, 222, 222 | 132, 120, 157 | 181, 237, 387 |
| | p99 | 975, 1114, 843 | 1279, 1329, 1612 | 1078, 1122, 1185 | 1767, 2412, 4816 |
| | p99.9 | 2579, 10550, 1343 | 2206, 2217, 2321 | 1939, 2204, 1978 | 3817, 4566, 8551 |
| | Gbit/s | 8.08, 8.23, 7.97 | 8.80, 7.78, 7.69 | 8.19, 8.75, 8.57 | 8.04, 7.92, 7.47 |
| | Receiver's progress cores | 0.73, 0.74, 0.72 | 0.57, 0.63, 0.61 | 0.59, 0.67, 0.67 | 0.74, 0.70, 0.75 |
| `tiles 8x10g-busy` | Record p50, us | 142, 144, 144 | 221, 177, 178 | 220, 170, 188 | |
| | p99 | 529, 610, 444 | 3620, 1418, 1476 | 4944, 2250, 2849 | |
| | p99.9 | 2727, 2474, 1699 | 6758, 2684, 3072 | 10440, 5083, 5182 | |
| | Gbit/s | 8.60, 8.80, 8.79 | 7.28, 7.91, 8.45 | 7.32, 7.54, 7.90 | |
| `graph seismic-8x4` | Times the bound | 1.43, 1.38, 1.41 | 1.41, 1.36, 1.40 | 1.47, 1.37, 1.39 | |
| | Record p99, us | 2228, 1524, 2458 | 3113, 2556, 3178 | 3178, 2064, 2392 | |
| `graph path-8x4` | Times the bound | 1.46, 1.49, 1.50 | 1.59, 1.60, 1.65 | 1.70, 1.79, 1.57 | |
| | Record p99, us | 5374, 5439, 3473 | 5702, 5964, 7078 | 9961, 10620, 12450 | |
| | Progress cores a rank | 0.52, 0.49, 0.49 | 0.36, 0.35, 0.35 | 0.36, 0.36, 0.40 | |
| `bulk 1m` | GB/s | 4.74, 7.70, 6.84 | 2.67, 3.85, 4.23 | 2.03, 1.94, 3.09 | 2.53, 2.24, 3.35 |
| | CPU-s/GB | 0.88, 0.78, 0.82 | 0.65, 0.49, 0.48 | 0.91, 0.94, 0.64 | 0.73, 0.83, 0.58 |
| `bulk 64m` | GB/s | 6.94, 8.16, 7.96 | 2.55, 2.64, 2.67 | 2.67, 2.10, 2.10 | 3.31, 2.73, 3.81 |
| | CPU-s/GB | 0.66, 0.59, 0.60 | 0.63, 0.61, 0.60 | 0.67, 0.82, 0.83 | 0.52, 0.61, 0.48 |

With idle cores at 10 Gbit/s, one connection with small segments is as good as base, and a little
ahead in goodput. The seismic graph cannot tell the three apart. Movers also cost CPU: one thread
does the same work with up to 40% less. Base wins where cores are full, where tiles lie on the
critical path, and on links faster than one thread. Full cores are the usual case.

## The eager threshold

`LANDFALL_EAGER_BYTES` needs no patch. Each size ran under a threshold above it and under one below.

| Message | Thresholds, KiB | Stream (`bulk`), eager, GB/s | Pulled | Alone (`pingpong --bytes`), eager, us | Pulled |
|---|---|---|---|---|---|
| 8 KiB | 32 and 4 | 1.99, 2.14, 1.91 | 1.34, 1.44, 1.69 | 59, 70, 60 | 238, 193, 217 |
| 16 KiB | 32 and 4 | 2.04, 2.39, 2.01 | 3.36, 2.31, 2.51 | | |
| 32 KiB | 32 and 16 | 1.89, 2.70, 1.96 | 5.26, 3.99, 3.86 | 93, 94, 83 | 246, 252, 252 |
| 64 KiB | 64 and 32 | 2.25, 2.17, 2.62 | 4.46, 4.67, 5.27 | 150, 171, 153 | 270, 319, 327 |

| Threshold | `seismic-8x4`, times the bound | Record p99, us |
|---|---|---|
| 4 KiB | 1.56, 1.41, 1.42 | 4129, 2130, 2015 |
| 32 KiB | 1.43, 1.38, 1.41 | 2228, 1524, 2458 |
| 64 KiB | 1.42, 1.39, 1.40 | 2294, 1524, 1786 |
| 16 KiB, later, at `7521844` | 1.30, 1.32, 1.30 | 942, 1163, 926 |
| 32 KiB, beside it | 1.31, 1.33, 1.31 | 991, 1081, 975 |

No one number is right. Pulling adds about 160 us to a lone message, but eager messages all pass
through one thread, which stops at 2 to 2.5 GB/s. The graph does not care. Since `eea3a26` a run of
mid-sized messages is pulled and a lone one is not: see [cost-of-a-record.md](cost-of-a-record.md).

## Heartbeats

`direct-heartbeats` probes every peer that an operation waits for, whoever vouches for it. The
overlay stays, to carry news of departures and restarts.

| Case | Figure | Base | `direct-heartbeats` |
|---|---|---|---|
| `idle 511-peers` | Waiting rank, % of a core | 0.35, 0.34, 0.32 | 3.95, 3.50, 3.51 |
| | Its sockets | 16, 16, 16 | 512, 512, 512 |
| `start 128` | Seconds | 0.29, 0.27, 0.28 | 0.29, 0.31, 0.46 |
| `start 1000` | Seconds | 4.89, 4.57, 5.87 | Failed three times: healthy peers lost |

The job of 128 reaches its barrier before any mesh forms, with 17 sockets a rank either way. The job
of 1,000 asks for half a million connections. One host bears them all here, so that failure
overstates what a cluster would suffer. The idle cost does not depend on it.

## The path of a record

| Case | Figure | Base | `no-express-lane` | `prompt-confirmations` | `no-grouping` |
|---|---|---|---|---|---|
| `notice 50k` | p50, us | 76, 74, 55 | 103, 82, 66 | 81, 56, 65 | |
| | p99 | 149, 126, 118 | 160, 134, 119 | 131, 105, 93 | |
| `pingpong 4k` | p50, us | 60, 55, 57 | 63, 61, 65 | 59, 55, 58 | |
| `tiles 8x10g` | Record p50, us | 150, 133, 145 | 154, 173, 173 | | 143, 160, 168 |
| | p99 | 975, 1114, 843 | 770, 949, 1030 | | 834, 893, 912 |
| `tiles 8x10g-busy` | Record p50, us | 142, 144, 144 | 199, 199, 191 | | |
| | p99 | 529, 610, 444 | 735, 565, 637 | | |
| `rate 1k` | Thousands a second | 426, 263, 286 | 452, 338, 363 | 304, 225, 370 | 234, 336, 283 |
| | CPU-us each | 5.9, 8.7, 8.3 | 5.6, 7.8, 7.0 | 8.1, 10.7, 6.2 | 10.2, 7.9, 8.4 |
| `fine 8x4` | Shortest task, us | 180, 211, 155 | 161, 175, 155 | 175, 158, 210 | 243, 154, 185 |
| `graph seismic-8x4` | Times the bound | 1.43, 1.38, 1.41 | 1.44, 1.40, 1.39 | 1.42, 1.43, 1.41 | 1.60, 1.62, 1.60 |
| | Record p50, us | 475, 393, 447 | 479, 442, 377 | 496, 463, 393 | 162, 182, 164 |
| | Record p99, us | 2228, 1524, 2458 | 2359, 1950, 1491 | 2490, 2327, 1688 | 1524, 2048, 1294 |
| | Progress cores a rank | 0.58, 0.64, 0.59 | 0.62, 0.65, 0.69 | 0.57, 0.62, 0.67 | 0.77, 0.75, 0.80 |
| `graph path-8x4` | Times the bound | 1.46, 1.49, 1.50 | 1.45, 1.49, 1.51 | 1.44, 1.49, 1.43 | 1.50, 1.48, 1.47 |
| | Record p50, us | 639, 647, 623 | 623, 590, 639 | 639, 614, 631 | 397, 381, 434 |

- **The express lane** saves a wake-up, and the median record shows it wherever the node is quiet.
  No graph does. `rate` was higher without it in each round, though within base's range.
- **Patient confirmations** gain nothing that three runs can see. They came before grouping, and a
  likely reason is that grouping now gathers the same confirmations into few packets. Removing both
  at once was not tried. They were kept for [what they do for fine tasks](fine-tasks.md).
- **Grouping** takes a third off the seismic graph's time over its bound, and nearly triples its
  median record's wait. On `path-8x4` it adds 240 us to that wait and gains nothing. The pause was a
  fixed 200 us in these runs, and follows the backlog since `eea3a26`.

## What went wrong, and what is missing

The first `one-connection` build hung on large sends to oneself, through a fault in the `no-movers`
part. With one poller, the event that ended a handshake also reached the stream that it had just
become, which took it for a close. Bulk's tokens now carry a mark.

Time ran out before `tiles` with one sender, at 25 Gbit/s with workers at default priority, and with
64 KiB messages. The second is where movers should matter most.

Waking a worker while its payload is still being read and checked was never built.
