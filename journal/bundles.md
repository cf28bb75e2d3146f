# Bundles: more threads for records, with one matcher

One thread did everything for records, and both ends' threads were full. [record-rate.md](record-rate.md) found that only shards had
gained, and gave a plan for them.

## The choice

| Design | For | Against |
|---|---|---|
| Shards by peer | Measured: 2.5 times with three senders | Nothing for one sender |
| Shards by tag | Measured: 2.4 times, as separate nodes | A light load must stay on one, so tags and their posted receives must move between threads, at both ends in step. Every receive from several sources, cancel, drain, revocation and verdict must cross shards |
| **Bundles** | The bytes are 70 to 80% of the thread's work. The movers already have threads, connections, repair, detours and a simulator. Nothing new is concurrent | One thread still matches. A second round trip. More CPU |

What sank the earlier trials with helper threads was that each byte crossed between two cores. What sank "every record pulled" was a
grant, a notice and a wake-up for each. A bundle has neither: only a mover touches the bytes, and 64 messages share one pull.
[The design](../docs/internals/bundles.md) says how it works. Two simpler forms were rejected on paper:

- **All or nothing,** with a bundle dissolved unless every member has a receive. Once the receiver's worker is the limit, most messages are early.
- **A copy at the sender,** which would make partial release unnecessary. It puts a third of the bytes' cost back on the engine.

## Figures

A quiet host of 32 EPYC cores, with `landfall bench`, in three alternating runs of one binary with switches. Thousands of messages a
second, and in parentheses the median CPU-us a message at both ends. "After" has all three changes of the next table.

| Case | Before | After |
|---|---|---|
| `rate 1k` | 492 633 667 (4.1) | 706 702 763 (8.1) |
| `rate 50k` | 453 534 401 (5.3) | 1,039 890 969 (7.3) |
| `rate 50k-8-threads` | 382 421 406 (10.4) | 772 803 745 (10.7) |
| `rate 1k-3-senders` | 493 507 568 (9.2) | 781 718 804 (9.4) |
| `bulk 16k` | 108 108 114 (48) | 379 356 400 (25) |
| `bulk 64k` | 82 76 82 (96) | 99 109 115 (83) |
| `cg-2x16`, s | 2.12 2.08 2.06 | 2.04 1.95 2.09 |
| `multigrid-2x16`, s | 1.53 1.51 1.50 | 1.49 1.52 1.50 |
| `seismic-2x16`, s; its record p99, ms | 1.68 1.65 1.65; 3.0 3.1 2.8 | 1.64 1.66 1.78; 2.8 4.0 5.8 |

The seismic graph averages 120,000 records a second, so its peaks may count as a heavy stream. The last row is why a rank whose busy
workers fill its cores declines bundles. That rule came after these runs, and no row has been timed with it. It does not apply to the
first six, whose workers leave four cores free.

| Left out | `50k-8-threads` | The same with 32-byte records | `50k` |
|---|---|---|---|
| Nothing | 772 803 745 (10.7) | 1,114 1,155 1,185 (4.0) | 1,039 890 969 |
| Bundles | 482 442 463 (8.0) | | |
| `JobLine`: a worker takes its next job without the pool's lock | 780 697 703 (13.1) | 1,072 1,149 996 (5.4) | |
| `KeptSlot`: a callback's post reuses its operation's slot | 723 772 773 (11.7) | 1,101 1,143 1,085 (4.3) | |
| All three | 382 421 406 (10.4) | 862 1,002 1,033 (5.7) | |
| Only `Lookahead` for bundles' frames and releases | | | 881 851 827 |

Forcing two or four flows, deep sockets or a window of 4 ms gained nothing for records.

## The limit now

**Twice ZeroMQ, 1.46 million a second, is missed.** With 32-byte records, which have no bytes to speak of, one engine matches 1.05 to
1.87 million a second, by the run. That is the roofline of any design with one matcher. In a profile of `50k` the receiver's control
thread is still the fullest, and nearly all of it is cache misses on operations and table entries. The sender's movers spend most of their
time in the kernel, clearing pages for the socket. With 1,000 in flight, the second round trip takes back most of the gain.

First time `seismic-2x16` again. If it loses, raise `BundleRules::heavy_bytes`. Then try these:

1. Fewer cache lines in an `Operation`, and huge pages for their pool.
2. Release a send in the turn of its confirmation. It now waits a turn for the movers' notice.
3. Push a bundle without a grant, which would help `1k`.
4. Beyond 1.5 million, only shards remain.

[one-matcher.md](one-matcher.md) has what came of the first two.

## A wrong guess

The first version took the engine's touch of each page for enough. With late receives, a page can go bad or be evicted long after that,
and then it failed or held up 15 messages on other tags. So the sender's page check now takes a step for each member.

## The simulator

Of 33,000 schedules of bundles, 9 broke a rule: `healthy_pair` 4 times and `error_deadline` 5 times. Of 15,000 ordinary ones on the
same code, which have no bundles, 5 broke the same two rules. None of either broke a rule of delivery, order or memory.
