# A cheap rank: state on first use

Each rank made 700 bytes for every other as it started, and walked them all as it closed. [4,096 ranks on 32 cores](thousands-of-ranks.md) lost each other.
Shards had also made `start-512` a quarter slower. Figures are from a quiet virtual machine of 32 EPYC cores unless marked *busy*.

## What is made on first use

| What | Before | Now |
|---|---|---|
| A `Peer` | One for each rank | A pointer for each, and a `Peer` from a growing slab when it is first changed |
| A shard's thread, poller and three descriptors | In `join` | At the first split. If the system refuses one, the engine stays merged and tries again later |
| A slice's three tables, of 64 allocations each | 193 tables for eight shards | With the slice's first operation |

Views, snapshots and the census of revocations read every rank. Giving each a second form for unused peers would have doubled their rules, so `Peers::look_at` lends
one spare `Peer` that bears the rank's member. Watching a peer is a bit in the `Watchlist`. A posting thread makes nothing: with no `Peer` there is no lane.

| `start-512`, s | b12d0ef8 | Then |
|---|---|---|
| With shards made in `join` | 0.69 to 0.76 | 0.87 to 0.94 |
| Their threads and two of their tables on first use | 0.72, 0.72, 0.73, 1.27 | 0.77, 0.78, 0.81, 0.93 |
| The ledger's table too, and the slab | 0.68, 0.70, 0.71, 0.75, 0.75 | 0.73, 0.75, 0.76, 0.77, 0.77 |
| A later commit, with other changes | 0.71, 0.73, 0.75, 0.78 | 0.80, 0.84, 0.84, 0.89 |

That benchmark posts a receive from every other rank, so it makes every `Peer` anyway. The 6 to 13% that remain are within the gate's noise, and were not traced.

## An idle rank in the simulator

`CheapRank.IdlesOnLittleMemoryForEachOtherRank` prints these, *busy* and once each. They include the simulator's share, which keeps every byte that was written and a path for each pair.

| Ranks | 64 | 1,024 | 2,048 | 16,384, by the slope |
|---|---|---|---|---|
| Heap of a rank, KiB. Most of the first 1,700 are buffers that it never touches | 1,727 | 2,266 | 2,859 | About 11,000 |
| Its CPU, ms a second, with no kernel | 0.07 | 0.53 | 0.69 | About 3 |

**16,384 was not run:** it needs about 180 GB. What still grows with the job is 0.6 KB for each rank: two copies of the roster, the detector's and the topology's entries, the connector's,
and the ages in each heartbeat. Those could be made on first use too, and the roster shared.

## Starting on crowded cores

Among hundreds of runnable threads, each hand-off between two threads waits for a round of the core. So the first ranks' work kept the last from starting their heartbeats, and after
2.5 s everybody called them, which made it worse.

| Option | Verdict |
|---|---|
| Slower ticks, or a longer timeout, on a packed host | Not built. Errors would come later than promised even when the host is idle |
| A grace for ranks that have never been heard | Not built. The engine's dials and the lease would each need it too |
| [`join` waits for a heartbeat from every rank](patches/join-waits-for-heartbeats.patch), above 48 ranks to a core | Not kept. 300 ranks on one core finished in two runs of four (*busy*), and 4,096 on 32 in none. Waiting ranks cost as much as idle ones |

The census of revocations ran for each batch of suspicions and was 6% of a failing run. It now stops at the 65th peer that is in touch.

## 4,096 ranks

**Ranks that only [start, pass a barrier and exit](patches/start-without-receives.patch) lost nobody in five runs.** They took 9.4 and 11.2 s, and 2,048 took 3.7. With the wait in `join` they took 8.8 and 9.0, and
25 as the first job to touch that much of the machine's memory. So the aim of 10 s is just in reach, and was not met every time. The code before this was not run so.

**With a receive from every other rank, the aim of 10 s is still missed, and healthy ranks are lost:** in all three runs without the wait in `join` and all four with it, after 15 to 35 s.
2,048 take 4.5 and 4.7 s, or 4.9 and 5.1 with the wait, and about twice that as the first large job on a machine. Ten seconds allow a rank 78 ms of CPU time, and the failed runs had used 96 to 190.

| Share of a failed run | Where |
|---|---|
| 46% | `lf-health`, of which 27 in the kernel. Counting the lease is 4, since it is done at each tick once proofs are a second old |
| 34% | The control thread, of which 5 in page faults and 2 in growing its heap. No function has over 1.3 |
| 12% | The main thread: loading, joining and posting |
| 5% | The workers, which word 4,095 errors as the node closes |

An idle rank takes about 4 ms a second in 40 wake-ups on cold caches, so 128 of them take half a core before any work. Fewer wake-ups are what is left to try:
reading heartbeats only at a tick, and one tick for both threads.
