# Mid-sized messages: a share instead of a threshold

## The problem

`compute-8x4` lost to sleeping UCX, 1.17 against 1.13 times the bound. Its busiest rank's four cores
are full, so every microsecond of messaging is lost time. A profile of those cores, in CPU-ms of a run:

| Thread | In `sendmsg` | In `recvmsg` | Copying and CRC, of those and beside them | All |
|---|---|---|---|---|
| Movers | 377 | 201 | 164 | 783 |
| Control | 179 | 38 | under 20 | 312 |

Only a sixth was bytes. The rest was packets and the wake-ups that they cause. A quarter of the graph's
transfers are of 32 to 128 KiB, and each took five packets (announce, grant, chunk, receipt, confirm)
where UCX sent one.

## Options

| Option | Result |
|---|---|
| Raise the threshold to 128 KiB | 1.135, 1.134, 1.127 against 1.172, 1.171, 1.160, with the same record p99 (1.2 ms). But 511 senders could then put 64 MB into one switch port unasked |
| Raise it to 256 KiB | No further gain on `compute-8x4` or `path-8x4`, and twice the wait for a record behind one |
| Grant when the receive is posted | Not built. It saves the announce and a round trip, but keeps three packets and the movers' wake-ups, and a grant that waits for its message holds the window or escapes it |
| Read long payloads straight into the posted buffer | Not built. The copy that it saves is in cache, and was under 2% of the profile. A frame half-way into a buffer would complicate cancelling and repair |
| **A share of 4 MiB for each connection** | Kept. 1.116 and 1.119, with the other changes of that day |

The share rides on frames that were sent anyway. It needs no state at the receiver, which only divides
by its number of connections. Being advice and not credit, it cannot deadlock: whatever exceeds it is
announced, as before. With 64 connections or more, the limit is the old 32 KiB.

The first rule let a stream keep two messages eager at all times, so that eight streams would have held
2 MB in the switch for good. Now a sender that has had to announce goes on announcing until those have
arrived. This replaces the rule that looked at the size of one write.

A long frame used to be copied out of the read buffer and back for every packet of it, which is
quadratic at an MTU of 1,500. Its pieces are now appended, and copied back once.

Larger blocks, and these on a node with many connections, are now [pushed](pushing-heads.md).
