# Shards near the roofline

## The problem

With [shards](shards.md), a [fat rank](fat-rank.md) spent 15 us of CPU on each record in and out, against a roofline of 5.1.
Tasks of 1 ms had lost 2%, and one tag to a subscription was no faster than the best peer.

Figures are thousands of records a second each way in `landfall bench fat`, and in brackets the cores outside tasks. They are
from quiet virtual machines of 32 EPYC cores, with the variants of one build run alternately. Profiles are from `perf record -e
cpu-clock` on 15 cores of a busy host, in CPU-us for a record in and one out, with tasks of 50 us.

## Where the time went

| | Before | After | Bare TCP |
|---|---|---|---|
| Taking and freeing operations | 1.23 | 0.41 | 0.73, in `malloc` |
| The rest of the posts | 0.67 | 0.43 | 0.13 |
| The ready queue: taking jobs | 1.02 | 1.20 | 0.56 |
| The ready queue: showing them | 0.72 | 0 | |
| Collecting posts | 0.38 | 0.18 | 0.56 |
| Tables, operations and their prefetches | 1.7 | 1.7 | |
| Own copies, and their prefetches | 1.02 | 0.92 | |
| Checksums | 0.24 | 0.24 | |
| The kernel | 3.2 | 3.7 | 5.4 |
| The benchmark's own misses, on labels and slots | 1.5 | 1.7 | 1.6 |

The second column is of the first five changes below. The host was busier then, so the kernel's row does not compare. **Bare TCP
itself takes 6.5 to 7.6 us on the quiet machines,** so the roofline of 5.1 leaves something out: waking a neighbour costs an interrupt
between virtual cores, and the benchmark counts its own cache misses.

## Each change by itself

At 50 us, three runs each, with all the others on.

| Change | Without it | Verdict |
|---|---|---|
| All of them | 444, 470, 478 (7.1, 6.9, 6.7) | With them 447, 486, 529 (5.9, 5.8, 5.4), and about 510 in the other variants |
| Free operations stay on a shelf for each core | 443, 472, 476 (7.1, 7.1, 6.8) | **Nearly all of the gain.** One list had cost about 2.5 us a record |
| Each slice's box has its own trail | 486, 498, 514 (5.9, 5.8, 5.6) | Within the noise. Kept for its profile: a poster's trail led to other shards' lines |
| The pusher shows its jobs to the workers | 498, 504, 504 (5.9, 5.8, 5.7) | The same |
| A post holds its node by an anchor of its core, and a turn notes one arrival | 500, 503, 523 (6.0, 5.7, 5.7) | The same. Each was one line for all cores, which 192 would fill |
| A shard takes a turn each millisecond | 508, 499, 511 (5.9, 5.7, 5.6) | Nothing here. At 1 ms, 35.2 (1.9) on another host became 36.4 (1.3), beside 36.9 (1.0) with no shards |
| After a pause, records are written past the caches | | With it at 150 us: 224, 220, 226 (2.9, 2.8, 2.8) against 223, 214, 225 (3.1, 2.9, 2.9) |

A new field had also pushed an operation's last hook into a seventh cache line, which nothing prefetched. That was 0.3 us in the
profile, and a `static_assert` now guards it.

**Why 1 ms had lost.** Each shard judged its pause by its own two sockets against all 24 workers, and so took the shortest. The rank
made 10,000 turns a second, of 120 us each, for 35,000 records.

## What lost

[One patch](patches/roofline-trials.patch) has these.

| Trial | Result |
|---|---|
| Prefetching in groups of 4 or 8, so that page walks overlap | Nothing at 50 us. `rate 1k` fell from 858, 847, 926 to 826, 833, 841 and to 713, 743, 862 |
| Touching a send's pages at its post; prefetching 64 or 4,096 bytes of it | Nothing; nothing; 2% slower |
| Huge pages for operations and table entries | 504, 514, 520, and 0.15 of a core at 150 us. Not kept: such a fault can stall a post while memory is compacted |
| Writing from the program's buffers | Not built. The miss would move into the kernel: bare TCP spends 0.91 there, where our copy in and the kernel's take about as much |
| Four shards, or eight to twelve | Slower at 50 us: the second busiest is full, or turns multiply |

## Workers take turns

With cheaper posts, 2.4 cores stood idle at 50 us. The threads' `schedstat` showed why: a shard that shares its core with a worker
ran 29 to 70% of the time and waited for the rest. Its peer's records then piled up, and the workers ran dry. At 150 us that made the
p99 either 2 ms or over 50.

| How a worker comes | Verdict |
|---|---|
| Inside a post | Not built. The poster may hold locks that callbacks and `push` need |
| A hook in the pool, or after each callback | Not built. The first serves only our queues, and the second needs a global that outlives nodes |
| One job when the turn is due | It waits behind the backlog, for 10 ms or more. Used where callbacks go before tasks |
| **A job behind every 32 completions** | Chosen. A queue that is drained as fast as it is filled lets them out evenly |

| Two runs; a third was starved by its host | Threads only | Every turn offered |
|---|---|---|
| `50us` | 479, 499 (5.8, 5.7) | 514, 528 (6.4, 6.1) |
| The same, if a worker leaves after each turn | | 487, 496 |
| `150us`, and its p99 in ms | 220, 216 (3.1, 3.2); 11, 94 | 215, 218 (3.6, 3.5); 3.4, 2.4 |
| `1ms` | 36.3, 36.3 (1.3) | 35.9, 36.1 (1.5, 1.4) |
| `tiles` | 198, 194 | 188, 177 |
| `star-fat`, over its bound | 1.30, 1.26 | 1.23, 1.23; and 1.22, 1.21 if the thread calls a worker |

So a turn on a worker costs about a fifth more, I guess for its cold caches. Only a shard whose turn was long or late is now offered.

| Offered after a turn that ends so long after it was due | `50us` | `150us` | Its p99 in ms | `star-fat` |
|---|---|---|---|---|
| Always | 488, 542, 551 | | | 1.22, 1.20, 1.19 |
| **0.5 ms, and then for 20 ms** | 479, 529, 547 | 213, 221, 222 | 3.5, 1.9, 1.9 | 1.25, 1.22, 1.22 |
| 0.9 ms, for 5 | 518, 532, 535 | 222, 222, 223 | 2.3, 2.4, 2.5 | 1.27, 1.24, 1.24 |
| 1.5 ms, for 5 | | 224, 224, 223 | 2.2, 3.5, 5.0 | |
| Never | | 218, 225, 220 | 60, 17, 54 | |

The first run of each had a busier host.

## One tag

The default subscription holds 4,096 of the 8,000 records that circulate. So it is full whenever the workers are the limit, and only the
node can feed a full one. The engine merged, and then rested for up to seconds while the workers ran dry. With a limit of 64 MiB the
row gave 208, 212, 215 against 175, 179, 187. Now the rest ends when such a subscription is half empty: 201, 201 against 180, 184.

Feeding in the shards was not built. Its early messages would sit in the shards' arenas of the allocator, beyond the one budget.

## How near each row is

00bbf9f0 against 954c0932, which has other work too, in three alternating runs. The peers were not run again.

| Row | Before | After | Floor | Target | What stands between |
|---|---|---|---|---|---|
| `50us` | 475, 485, 491 (6.7) | 533, 558, 554 (6.2) | 653 (3.4) | 560 | The rank's cores are 97% full, and the busiest neighbour's one thread 90%. Each record has about 35 cache lines in tables and operations, and two copies that bare TCP has not |
| `150us` | 212, 216, 220 (3.4) | 222, 224, 223 (3.0) | 237 (1.7) | 225 on under 3 | The same. The p99 went from 53, 58, 4 ms to 1.9 |
| `1ms` | 35.3, 35.7, 35.5 (1.8) | 35.9, 36.3, 36.1 (1.4) | 37 | No loss | One thread gives 36.9 (1.0), with twice the p99. Six shards wake six times as often, and each has a colder cache |
| `64-peers` | | 208, 213, 213 (4.0) | | 200 | A write and a read for each peer each millisecond |
| `one-tag` | | 204, 205, 210 (4.0) | | | A full subscription merges the engine, and each message takes the shards' lock twice |
| `32k` | | 97, 98, 100 (4.6) | 110 | | The busiest neighbour's thread, at 79 to 94% |
| `tiles`, at 25 Gbit/s | | 174, 179, 184 (6.1) | 203 | 195 | The node has the engine for 26 to 57% of the time. Each recall waits for the shards, and then runs all their posts |
| `blocks` | 25.3, 25.2, 13.8 (4.7) | 24.6, 26.1, 13.6 (5.8) | | | Not traced: neither the slow third runs, nor the further core |
| `star-fat` | | 1.25, 1.22, 1.23 | | 1.2 | Offering every turn gave 1.22, 1.20, 1.19 |
| `rate 1k` | 817, 839, 790 | 749, 925, 907 | | Twice the best peer | One thread at each end. Nothing here aimed at it |
| `rate 1k-one-tag` | 760, 812, 797 | 719, 774, 746 | | | **A loss of 5 to 10%, not traced.** See below |

`rate 50k-8-threads` and `cg-2x16` were level.

Two changes followed, and were timed four times on a busier host. Where callbacks go first, a busy shard stays with the workers:
`star-fat` took 1.37, 1.28, 1.22, 1.25 against 1.35, 1.26, 1.26, 1.27, which shows nothing certain. And a pool of under eight workers shows its
own jobs again. **I had guessed that this would mend `rate 1k-one-tag`, and it did not:** 561, 627, 676, 656 against 567, 646, 655, 586, and 00bbf9f0's
628, 755, 706, 704. The cause may be in other work of that range, or in the shelves or anchors. On that host `50us` gave 493 to 530 and `150us` 205 to 221,
and `shallow`, `rate 1k` and `record-chain` were within their noise of 00bbf9f0.

**`seismic-2x16` is not mended.** With 300,000 tasks it took 2.88, 2.54, 2.36 s with a p99 of 4.7, 4.5, 2.9 ms, and with two reserved cores
2.53, 2.36, 2.36 s and 2.4, 1.5, 1.5 ms. Its ranks have one peer, and so no shards. Forcing two, so that workers took the turns, gave 2.61, 2.41,
2.37 s, and 4.0, 3.2, 2.9 ms. The link is its limit, so I suspect movers that wait behind workers.

Next, in the order of what I expect: a recall that leaves the slices' posts alone; a peer's reads and writes on two threads, which is the only
way past the busiest pair; a table entry inside its first operation; and buffers that stay with a core rather than with a shard. Receives from any
source, gets and cancels still run on the node, and one peer is still one thread's, so bundles stay.

`landfall chaos --seed 5 --seconds 45 --ranks 5 --bytes 60000000` with three shards forced broke no rule in 13 faults.
