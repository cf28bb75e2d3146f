# What tiles cost a busy rank

The hub of `seismic-8x4-long` is bound by its four cores, and its movers took 1,630 CPU-ms of it. Longer chunks under a backlog of tasks nearly halved
that, and took the run from 6.10 to 5.81 s. Its floor was 5.38 and 5.44 in other series.

Figures are single runs on virtual machines of 32 EPYC cores with Linux 6.18 that ran nothing else. Runs in which the hypervisor took much time are left out.
[The switches and scripts](patches/tile-trials.patch) are kept.

## The roofline

In a profile of `seismic-8x4`, the kernel's copy and the checksum were 304 of the movers' 887 CPU-ms. The rest comes with each chunk: its wake-up,
its grant, and the sender's wake-up, which an emulated link charges to whoever writes the grant. So the only large gain is in fewer chunks.

A window of 1 ms keeps tiles in order. A rank whose workers have tasks waiting already delays its records by as much, so the same signal now
lengthens the window to 4 ms and chunks to 2 MiB.

## Each change

| `seismic-8x4`, first host. Each row adds to the last | Seconds | Movers' CPU-ms | Times that they got a core | Record p99, ms |
|---|---|---|---|---|
| 244ea65 | 2.37 | 761 | 8,900 | 2.5 |
| A clamp of at least 80 KiB, and no prompts while the control thread pauses | 2.31 | 598 | 3,300 | 2.4 |
| Senders' sockets hold whole chunks | 2.32 | 650 | 3,200 | 2.1 |
| Chunks of 2 MiB in a window of 6 ms | 2.28 | 389 | 1,000 | 2.2 |
| One mover, a clamp of 256 KiB and a fixed pace (not kept) | 2.23, 2.27 | 343, 364 | 700, 800 | 2.1 |

| Second host, seconds | Short chunks | As kept |
|---|---|---|
| `seismic-8x4-long` | 6.10 | 5.81, and 1,130 CPU-ms |
| `seismic-8x4` | 2.32 | 2.23, and 461. With one mover, 2.23 and 427 |
| `compute-8x4` | 1.89 | 1.83 |
| `busy-sink` | 2.88 | 2.79 |
| `incast-7` | 1.34 | 1.32 |
| `path-8x4` | 1.57, 1.60 | 1.61, 1.57 |
| `multifrontal-8x4`; its record p99 in ms | 0.95; 0.6 | 0.95; **3.1** |
| `seismic-2x16`; its record p99 | 1.58; 1.7 | **1.63; 2.6** |
| That with no reserved core | 1.62; 3.9 | 1.63; 4.1 |

The first two rows' left column also had every clamp at four segments, which is worse than 244ea65. That took 6.19 s in the gate. The bold figures may be a real price, and need repeating.

Of the 469 CPU-ms that were left in a profile, 263 were reads and checksums, 138 the emulated link within the movers' calls, and 68 the rest. One mover in place of three no longer gains time.

Waking for several short chunks at once would keep their size, and was not built. A sender that has just gained a rival holds the last ones back until the first is receipted, and both ends would then wait for a tick.

## Memory from `malloc`

Each large block is then fresh pages. A mover now asks `mincore` about one page of each large chunk. If that is absent, it advises huge pages for the tile and populates the chunk.

| `seismic-8x4` with `malloc` | Seconds | Movers' CPU-ms |
|---|---|---|
| Page faults within the read | 2.88, 2.90 | 1,452, 1,364 |
| As kept | 2.49, 2.43 | 729, 629 |
| Over shared memory, where the pool gives 2.24 | 2.65 | |

Populating without huge pages gained a tenth of the movers' time on a busy host. What is left is clearing the pages, and the faults of the tasks that fill blocks, which any transport's user pays. No peer was timed with `malloc`.
