# What limits the rate of records

This part is about 0.1.0. [The second attempt](#second-attempt-what-one-engine-can-still-gain) follows it.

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

## Second attempt: what one engine can still gain

The rows were behind 78584e8, and the target needs 1.4 million a second. Figures are thousands of 4 KiB records a second on
two quiet hosts of 32 EPYC cores without AVX-512, A and B. Runs of one binary differ by a third, probably with whether the threads
share a level-3 cache, so compare only within a table.

Both control threads were full on A, at 2.9 us a record. In percent of each:

| | Kernel's copy | Own copy | CRC | Waking others | Rest of the kernel | Matching and bookkeeping |
|---|---|---|---|---|---|---|
| Sender | 23 | 8 | 10 | 9 | 30 | 20 |
| Receiver | 10 | 20 | 12 | 11 | 19 | 28 |

**The roofline of one connection is below the target.** A bare loop on A that copies, checksums and writes moved 800 to 820, or 940 to
1,000 without the copy. Three flows moved 1,410 to 1,740. Two costs rule everything: a cache line that another core holds, and a wake-up,
which by this profile costs the waker about 25 us.

### What shipped

On B, in alternating runs. Each row adds to the one above it. The prototype counted 16 frames as a stream, and went past the caches for any
read of over 64 KiB. What shipped is stricter, to leave blocks and bursts alone.

| | `1k` | `50k-8-threads` | `1k-3-senders` |
|---|---|---|---|
| 78584e8 | 471 489 498 653 583 | 443 420 401 484 | 452 339 472 452 |
| Before | 579 517 439 460 529 | 389 372 386 399 | 413 437 397 397 |
| `Lookahead`, and no hand-offs during a stream | | 407 415 405 407 | |
| `LongTurn` | 640 523 507 521 562 | 461 469 437 509 | 430 437 432 553 |
| Each turn begins with another socket | | | 497 563 460 497 |
| Streams are copied past the caches | 575 548 618 718 512 | 458 481 431 471 | 567 599 542 636 |

- **`Lookahead`** is the weakest. Alone on A it took `50k` from 287 299 295 to 308 317 308, and `1k` shows nothing. In a profile it
  takes 4% off the receiver's thread. The seismic graph's hub spends a tenth of that thread on the same misses.
- **Hand-offs** moved the engine from worker to worker, with a cold cache each time. Leaving them out alone took `50k` on A from 281 307 to 301 365.
- **`LongTurn`** with 800 us in place of 400 gave 503 461 484 503 on `50k` and nothing on `1k`. Every other record waits for it, so it stays at 400.
- **The first socket** got a full read and the others 32 KiB, and epoll kept their order.
- **Copying past the caches** alone took `1k` on A from 393 372 289 to 478 459 459. It gains where the receiver is the limit. The
  program then reads from memory, which these rows include. It was not tried on Intel, where that may cost more.
- Without that last change, the p99 of `urgent-record` went from 8.1 8.4 7.1 5.5 ms to 6.4 5.0 4.5 6.3, and `seismic-8x4-long` from 6.49 6.27 s to 6.29 6.25.

### More threads

[One patch](patches/parallel-records.patch) has all of these. On A, without hand-offs:

| Design | One sender | Three senders |
|---|---|---|
| One thread | 393 372 289 | 332 329 |
| Other threads copy into the receives' buffers | 360 302 333 | 301 308 |
| A thread for each connection reads and verifies, in front of one matcher | | 447 461, for 1.8 times the CPU |
| Both, with prefetching (one sender: and spliced writes) | 309 274 276 | 414 415 |
| Three separate pairs at once, which bounds shards by peer | | 1,097 1,131 in all |

**Shards win, and neither was built.** Passing a batch to another thread costs a wake-up and a pull of each line from
the other core, which is as much as the copy that it saves. Parallel readers gain no more than this entry's changes did
on one thread. A variant whose readers take the engine under a lock and make their own copies gave no result, since its jobs failed.

A writer thread was rejected on paper. `sendmsg` holds the socket's lock throughout, so the engine could not read confirmations meanwhile.

### What else failed

| Tried | Result |
|---|---|
| `sendfile` from a staging area, so that the kernel neither clears nor copies pages | 297 309 328, and 336 358 400 with stores past the caches, against 393 372 289. It had gained a third on a crowded host whose kernel clears pages |
| `vmsplice` from the program's buffers, in the bare loop | 470 to 590 against 800 |
| `prefetchw` of the receive's buffer before the CRC | 678 500 478 629 543 on B, against 640 523 507 521 562. The wait only moves |
| A vector loop in place of `rep movsb` | No change |
| Every record pulled by the movers | 158 165 |
| Four to eight movers for `bulk-64k` | No change. With six flows forced, 5.3 GB/s against 5.0, and with three 5.6. A window of 4 ms gave nothing. Wake-ups are 40% of both control threads and 20% of the receiver's movers |

### What to try next

1. **Shards by peer,** for many senders. A shard is a thread with its own `Links`, `Outbox`, `Inbox`, `Ledger` and poller, and owns the peers
   of one residue. Posts go to its mailbox by peer, and keep their order since a tag has one peer. `Sessions`, `Connector` and `Views` stay
   on shard 0 and reach the others by commands, as they do `Bulk`. The early budget becomes one atomic count. Drains, revocations and
   closing become a command to every shard and a count of answers. The hard part is a receive from several sources: the first such receive or
   handler must bring all peers back to shard 0, at a barrier. Start with all peers there, and move one only while it streams, so that a light load
   pays nothing. The simulator has to drive several shards before any of this can be trusted.
2. **One sender** needs several connections and a thread at each end of each, so shards by peer do nothing for it. Shard a streaming peer's
   tags in the same way, which [four engines](patches/four-engines.patch) did for all traffic.
3. **`bulk-64k`:** have one grant, one notice and one wake-up cover a run of messages. More threads do not help until then.

[Bundles](bundles.md) were built instead of the first two, and are the third.
