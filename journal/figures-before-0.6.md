# Figures from before 0.6

The manual used to give these beside each subject. They were not retaken for 0.6, so they are kept here, each with its method.
[all-figures.md](all-figures.md) has the benchmarks' own tables, with the columns of earlier releases.

## Real work and hard networks, in 0.3 and 0.4


These rows are the gate's, which explains them and their floors. A cell has the
median of three runs and then the worst.

|Row|0.3|0.4|Floor|
|---|---|---|---|
|seismic-urgent, s|-|2.26 2.31|-|
|Its urgent records, p99 ms|-|2.02 2.19|-|
|popular-tiles, s|-|1.42 1.46|-|
|start-512, s|0.669 0.808|0.681 0.706|-|
|lsqr-large, ms|11.5 11.6|10.4 10.5|-|
|lsqr-small, ms|1.69 1.70|1.26 1.29|-|
|urgent-record, p99 ms|108 112|4.45 37.9|-|
|shared-link, Gbit/s|0.411 0.327|0.889 0.755|1.18|
|size-step, times|1.56 1.58|1.07 1.11|-|
|after-pause, ms|16.9 17.0|6.29 6.74|5.04|
|shallow-port, ms|3.40 3.62|2.42 2.45|1.97|

## The store


These are from a virtual machine of 32 EPYC cores, with shaped links. The
first and third rows have three runs of commands such as these, and the others have one:

```sh
landfall run -n 16 --link 1gbit -- bench_store popular --mib 64
landfall run -n 2 -- bench_store small
landfall run -n 2 -- bench_store many --mib 32
landfall run -n 2 -- bench_store memory --mib 256
```

| Work | Result |
|---|---|
| 64 MiB to 15 ranks at 1 Gbit/s | 1.21 to 1.26 times as long as to one rank, and up to 1.30 in a run's first round |
| The same to 63 ranks at 250 Mbit/s | 1.28 to 1.34 times |
| A get of 4 KiB from an owner whose worker is busy | 207 to 230 us, where a request and its reply take 214 to 247 |
| 32 MiB in gets of 4 or 8 KiB, all at once on loopback, on four cores of a busy host | 1.0 to 2.2 times as long as a request and a reply for each |
| Resident memory, with a working set of ten times the cache | 1.07 times a cache of 256 MiB |

A get is slower than a send on a long path. With a round trip of 10 ms at 1 Gbit/s, one of 4 MiB takes
1.8 times as long, and one of 32 MiB 1.1 to 1.5 times.

The next table has every run in seconds, at commit bbdcb65. The graphs are
`popular-tiles`, from `landfall bench graph --case popular-tiles-8x4` or `-32`,
and five from `bench/hub-graph --seed 23`. The bound allows for relays. The peer is `landfall-peer`
with `--broadcast` on sleeping UCX, which beat MPI and ZeroMQ on a chain in
one run each.

| Graph | Bound | Landfall | The peer, with a chain | With a binomial tree | With direct sends |
|---|---|---|---|---|---|
| `popular-tiles`, 8 ranks at 10 Gbit/s | 1.11 | 1.35, 1.46, 1.55 | 1.98 | 2.96 | 4.51 |
| The same on 32 at 1 Gbit/s, with the peers on another host | 3.02 | 3.73, 3.79, 3.83 | Over 40 | ZeroMQ: 19.5 | 75 to 80, on three cores |
| `three`: three hubs, which also consume | 0.76 | 1.08, 1.09, 1.13 | 1.88 | | 2.22 |
| `steps`: new tiles after each step's results | 0.74 | 1.43, 1.45, 1.52 | 2.40 | | 4.30 |
| `small`: 400 tiles of 1 to 8 MB | 1.07 | 1.20, 1.25, 1.31 | 1.26, 1.31, 1.36 | | 4.18 |
| `busy`: every worker computes throughout | 1.02 | 1.97, 1.97, 1.98 | 2.56 | | 5.13 |
| `late`: each rank needs its tiles one by one | 1.04 | 1.75, 1.77, 1.78 | 2.19 | | 4.62 |

On `small` the lead is within the noise, since such tiles make a good pipeline even when whole. In
`steps`, `busy` and `late`, computing and moving partly wait for each other, and the bound counts only
the longer.

## Collectives across hosts and racks


Landfall knows which ranks share a host. If the links between racks or zones are scarce, name each
rank's in the hosts file or in `LANDFALL_RACK`.

- A multicast's tile, or a block of the store, enters each rack about once.
- A large all-gather, or a large sum, minimum or maximum of integers, does most of its work within
  hosts and racks, however the ranks are numbered.
- Any other reduction must combine in rank order, to keep its bits. Only the spreading of its result
  follows the hosts. So give each host and rack consecutive ranks, as `slots=N` does.

These took so long on shaped links of 250 and 500 Mbit/s, in one run each of the median of two or three
rounds, on four cores:

| 8 MiB among 16 ranks | Numbered in blocks | Dealt in turn |
|---|---|---|
| A multicast in two racks, whose uplink is as fast as one host's link, over a chain of sends | 1.6 | 1.6 |
| A sum of integers on four hosts | 0.23 s | 0.27 s |
| A sum of floats | 0.23 s | 0.55 s |

## Collectives


| Operation | Shape | Scratch memory |
|---|---|---|
| A barrier or a small array, on up to 4 members | Each member sends to every other | 7 copies of the array |
| The same on more | Up and down a tree of fan-out 10, with at most 11 connections on a rank | Up to 14 copies |
| A larger array | Slices are exchanged in a butterfly of radix 4, with 3 to 9 peers at each level. A member moves within 5% as many bytes as in a ring, which is twice the array in an allreduce, and once in the others | 1.3 MiB, rising to 11 MiB from 128 members |

An array is small up to 240 KiB on two members, and 88 KiB on more, where both methods take about as
long at 10 Gbit/s. Uneven blocks load the links unevenly, so use a multicast to spread one large block.

These are medians of three runs on a virtual machine of 32 EPYC cores, with shaped
links. They were taken before 0.6.

```sh
landfall run -n 8 --cores 2 --link 1gbit -- bench_collectives --mib 16
```

| Operation | Time |
|---|---|
| Allreduces of 8 bytes in a row, on 2, 4, 8 and 16 ranks at 10 Gbit/s | 310, 320, 450 and 660 us each, and up to 320, 330, 590 and 860 in the worst run. A rank finishes only once its values are confirmed, so none can beat a round trip, about 210 us |
| An allreduce of 16 or 32 MiB on 2, 4 and 8 ranks | 0.99, 1.05 and 1.05 times as long as a ring of sends and receives, at commit 0478e82 |
| 16 MiB on 8 ranks at 1 Gbit/s, where one transfer takes 135 ms | Allreduce 239 ms, reduce-scatter 120, all-gather 119, `reduce` 139 |

## Each interface


Two ranks of 4 cores run chains of checked operations at 10 Gbit/s, on a virtual machine with 32 EPYC
cores. A message goes back and forth, and both ranks get each other's block, with no cache. Each runtime
has four threads, and the first three columns use a `ThreadPool`. A cell is the time for one operation:
the median of three alternating runs, with the worst in brackets. They were taken before 0.6.

```sh
adapters/timing/interfaces/compare --repeats 3
```

| | C++ | C | Coroutines | oneTBB | OpenMP | StarPU |
|---|---|---|---|---|---|---|
| Message of 8 bytes, us | 120 (149) | 111 (137) | 119 (137) | 199 (224) | 131 (147) | 175 (185) |
| Message of 8 bytes, 64 at once, us | 5.2 (6.1) | 4.0 (5.5) | 4.8 (6.0) | 4.2 (4.9) | 4.0 (4.6) | 19.9 (20.1) |
| Message of 4 MiB, ms | 3.7 (3.9) | 3.5 (3.9) | 3.8 (3.9) | 3.8 (3.9) | 4.2 (4.2) | 3.6 (3.7) |
| Get of 8 bytes, us | 412 (565) | 394 (495) | 478 (502) | 516 (539) | 415 (428) | 402 (429) |
| Get of 8 bytes, 64 at once, us | 37.0 (60.0) | 38.1 (60.7) | 45.5 (49.1) | 37.3 (41.8) | 44.4 (51.5) | 54.0 (80.5) |
| Get of 4 MiB, ms | 5.1 (6.0) | 5.0 (5.7) | 5.7 (5.7) | 5.3 (5.6) | 6.7 (7.0) | 8.5 (9.4) |
| Allreduce of 8 bytes, us | 194 (254) | 199 (236) | 223 (252) | 304 (310) | 210 (245) | 211 (229) |
| Allreduce of 8 bytes, 64 at once, us | 12.8 (16.8) | 11.2 (17.7) | 12.6 (14.6) | 11.0 (11.8) | 19.1 (22.0) | 15.2 (15.8) |
| Allreduce of 4 MiB, ms | 5.0 (6.4) | 4.8 (6.5) | 4.8 (6.5) | 4.9 (5.0) | 7.5 (8.6) | 6.4 (6.7) |

Under StarPU each operation also has a task. The link takes 3.4 ms for 4 MiB.

## StarPU-MPI


StarPU gets a worker on every core. Idle workers give way to Landfall's threads, so no core needs to be
reserved.

These are Debian's examples for StarPU 1.3.10 with OpenBLAS, on 8 ranks of 4 cores at 10 Gbit/s, on a
virtual machine with 32 EPYC cores. A cell is the median of three alternating runs in seconds, with the
worst in brackets. Open MPI uses TCP and polls on a core of its own, which was its faster set-up.

```sh
adapters/timing/starpu-mpi 8 4 landfall mpi-own-core
```

| | Landfall | Open MPI |
|---|---|---|
| Cholesky of 28,800, tiles of 960 | 5.74 (5.82) | 6.30 (6.55) |
| Cholesky of 19,200, tiles of 120 | 2.77 (2.94) | 3.06 (3.12) |
| `stencil5`, 8,000 iterations with messages of 4 bytes | 4.64 (4.78) | 3.96 (4.17) |

The stencil computes nothing, and each of its messages has to wake a thread where Open MPI's is polling.

With the same method, PaStiX 6.4 on StarPU 1.4.12 factorises a 64³ Laplacian and passes its residual
check: `simple -9 64:64:64 -f 2 -s 3 -t 4 -c 1`. Landfall and the yielding set-up have `STARPU_NCPU=4`,
to use every core. PaStiX was compiled with `-fno-builtin-malloc`, which spares it many page faults.

| Seconds | Landfall | Open MPI, own core | Open MPI, yielding | PaStiX's default scheduler (`-s 4`) on Open MPI |
|---|---|---|---|---|
| Factorization | 4.66 (4.80) | 5.09 (5.10) | 9.16 (9.63) | 4.34 (5.05) |
| Solve | 0.57 (0.57) | 0.46 (1.37) | 0.78 (0.87) | 0.07 (0.07) |

## How often `landfall top` is right


`tests/slowness/run` starts 64 ranks with links of 10 Gbit/s, which trade 256 KiB with four neighbours
in each step of 50 ms. It runs them with no fault, with a rank that takes twice as long, with a link of
20 Mbit/s and with an interface of 80 Mbit/s. In each case, 20 of 20 samples named the culprit and
nothing else, for a program of steps and for one of tasks. That was on an AMD EPYC virtual machine, at
commit 027c9e1.

That job needs four free cores. Where most ranks lack CPU, the blame cannot be trusted.

In one run of `tests/slowness/scale`, with 1,000 ranks on 32 cores, screens were at most 1.06 s apart.
Its steps take seconds, so the slow rank was named steadily after 12 s, or with 512 ranks after 6 to 8 s.

With 64 ranks on 4 cores and every worker stuck, a scrape of the metrics took 0.6 ms, and the slowest of 320 took 8 ms.

## `landfall chaos`


These were taken before 0.6, with the default load, on 4 shared cores of a busy virtual machine. No run
broke a rule about contents, order, false success or old processes.

| Faults | Seeds | Operations | Faults made | Slowest error | Violations |
|---|---|---|---|---|---|
| `everything` | 102, 204, 206, 212 to 214, 218 | 9.2 million | 249 | 9.30 s | 0 |
| The same on one core, for 50 s | 102, 104, 208 | 1.6 million | 78 | 7.78 s | 0 |
| The same at a load average of over 500 | 216 | 1.0 million | 30 | 10.01 s | 400 |
| `links` | 304 | 2.1 million | 52 | No peer lost | 0 |
| `connections` | 302 | 2.1 million | 35 | 7.59 s | 0 |

On one core, seed 102 has over a thousand unjudged waits, and some of its runs break `takes_a_detour`. All
of seed 216's violations are late errors and slow messages. Only `healthy_pair` allows for the library's
own waits for a core.

| `chaos views` | Ranks | Length | Faults | Views | Slowest after a crash, and a lost host | Violations |
|---|---|---|---|---|---|---|
| `--dead-links`, at 22f79a1b | 3 | 5 min | 45 | 29 | 0.08 s, 9.2 s | 0 |
| `--soak`, at 09aaeea5 on 2 cores | 10 | 1 hour | 477 | 347 | 0.26 s, 9.3 s | 0 |

Through that soak's 3,696 commits and 218 dead links, rank 0 kept 10 threads and 64 to 78 descriptors, and
the keeper 1 and 27. Rank 0 grew from 14.9 to 21.1 MiB, mostly in the first half, and the keeper from
0.7 to 1.7 MiB. Both keep the whole log.
