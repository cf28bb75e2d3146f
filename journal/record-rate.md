# What limits the rate of records

The target is twice the best peer's rate at half its CPU. Against peers on one connection it is met.
ZeroMQ on four connections, with nine cores at work, is faster. All figures are from one 32-core host,
whose rate for the same binary moved between 600,000 and 990,000 a second within an hour.

## The limit

The sender's control thread is busy all the time, and the receiver's 85 to 95%. A second of each:

| CPU-ms | System calls | CRC and copying | Matching and bookkeeping | Waking workers, epoll |
|---|---|---|---|---|
| Sender | 465 | 141 | 207 | 85 |
| Receiver | 350 | 250 | 242 | 75 |

Half is the kernel's, for one TCP stream of 4 GB/s. Most of the bookkeeping is cache misses on
operations that another core has just written. No one part is worth more than a fifth, and a gain at
one end moves the limit to the other.

## Designs

Thousands a second in each run, and the median CPU-us a message at both ends together.

| Design | `1k` | `50k` | CPU-us | Verdict |
|---|---|---|---|---|
| One engine | 902, 764, 729 | 627, 622, 646 | 3.5 to 4.0 | Kept |
| Every record pulled, by three movers (`LANDFALL_EAGER_BYTES=0`) | 287, 306, 311 | 281, 279, 278 | 13 to 14 | The control threads do more for a pulled message than for a record |
| ZeroMQ on four connections | 849, 1,077, 1,015 | 997, 1,019, 1,088 | 10.4 | |
| ZeroMQ on one | 333, 342, 285 | 273, 313, 299 | 7.6 to 8.7 | |
| One engine, some minutes later | 646, 642, 652 | 587, 615, 599 | 4.1 | |
| [Four engines](patches/four-engines.patch), sharded by tag, beside it | 336, 816, 362 | 1,398, 1,465, 1,525 | 5.6 to 9.7 | Not kept |

Four engines beat ZeroMQ's four connections when the queue is deep. But they take `seismic-8x4` from
1.17 to 1.38 times its bound, because each packet carries a quarter as many records. The main job
moves 100,000 records a second on a rank, and is short of CPU and not of rate. A program that needs more
can join several nodes, as the patch does.

Fetching the next operation of a batch while the current one runs took the CPU of `1k` from 3.8 to 3.3
us a message. Its effect on the rate was within the noise of four runs. `prefetchw` did no better than
the portable built-in.
