# Pushing a block's head

## The problem

A chain of 200 KB blocks took 370 us a hop on a 10 Gbit/s link, where a sleeping UCX loop took 260 to
290. Each block was announced, matched, granted and only then sent: three crossings of the path, and
wake-ups of both control threads and of a mover at each end. On a 2 ms path that is 3 ms for 1.

Figures are from two ranks of two cores on a busy host, unless they say otherwise.

## Who decides: the sender or the receiver

Both designs were built, on the same frames and copies. In [the loser](patches/ready-notices.patch),
posting a large receive sends a notice, and the sender pushes only against one. Three runs each:

| 200 KB | Pushed unasked (**kept**) | On a notice |
|---|---|---|
| Chain of 2,000, s | 0.355 to 0.364 | 0.352 to 0.421 |
| Chain of 400 on a 2 ms path, s | 0.515 to 0.521 | 0.510 to 0.526 |
| Lockstep swap, us a step | 194 to 315 | 306 to 339 |
| The same on a 2 ms path | 2,400 to 2,430 | 6,750 to 6,790 |

They are level where receives are posted long before. Where a receive is posted just before the peer
sends, as in every halo exchange, the notice crosses the announcement and is wasted. Notices also cost
a wake-up and a packet for each receive, need a lock on the posting thread's path, and cannot serve a
receive from any source. The first version of that patch seemed level on the long swap, because it
spent each late notice on the next message, which is pushing unasked.

## On which connection

A head could travel on a bulk connection, where slow and bad buffers are already handled. That keeps
five wake-ups of the six, and a first block would wait for a dial. On the control connection there are
two: the receiver's control thread and its worker. That was not built both ways.

The price is that records can wait behind a head. With one sender of 200 KB tiles, record p99 rose from
125 to 292 us. With four and eight it stayed at 290 to 310 and 365 to 380 (340 to 365 before), since
nobody is invited then.

## Making it safe by making it optional

Anything may go wrong with a head, and the answer is always the same: pull what is missing. So frames
of a head are never replayed, a full budget drops one instead of refusing the message, and a bad buffer
is still reported by the movers alone. Cancelling needed no change, since matching is still by the
announcement.

Two things had to be added for that:

- The frames are numbered all the same. Unnumbered, a path that swallowed them after the announcement
  had been acknowledged would have left a stream with nothing owed, and no timer running.
- A posting thread exposes its send to the movers *before* it claims the lane. Otherwise a grant for a
  gap could beat the sender's sleeping engine, get filler, and wait a tick of 100 ms.

## Copies

Microseconds for 64 KiB, the best of five passes:

| | Warm | Cold |
|---|---|---|
| `memcpy` | 1.2 | 4.1 out, 6.3 in |
| `process_vm_readv` as the copy | 5.0 | 10.5 |
| One byte of each page through it | 1.4 | 4.6 |
| `mincore` | 0.55 | 0.58 |
| CRC32C | 1.2 | 3.8 |

The plan was to write from and read into the user's buffer. Both were given up:

- A posting thread that writes from the buffer holds it after its claim. A worker that loses its core
  there would hold up that send's error for as long.
- A page fault inside `recvmsg` holds the socket's lock, and with it every record from that peer. A
  stand-in could not even close that socket.

So the sender checks and copies, and the receiver has the kernel copy, which fails cleanly. `mincore`
comes first on both, so that a slow page is left to a thread that may wait. Dropping such a head would
have sent every freshly allocated buffer's bytes twice, so it is held and a copier lands it. Into pages
that were never touched, 200 KB takes 290 to 307 us, against 400 to 449 before.

Both calls need the lock on the address space. The control thread makes them under the `CopyWatch`.
A posting thread makes none once a fault is known to last, but can be stopped on that lock before then.

## Invitations

The eager share is 4 MiB over all connections, so it vanishes at 64. Invitations go to the last 16
peers that sent a block instead, which is the same 4 MiB.

The first idea for an incast was to count heads that overlap. That sees nothing: eight senders that
each wait for a confirmation queue in the switch and arrive strictly one after another. So a sender
counts as active for eight times as long as its block took, which needs no rate.

## Long paths

256 KiB covers a tenth of a 2 ms round trip at 10 Gbit/s. So the limit follows the time that the last
head took to be acknowledged. Microseconds a hop on that path:

| Limit | 1 MB | 4 MB |
|---|---|---|
| 1.5 round trips, forgotten after 200 ms | 2,346 to 2,374 | 7,400 to 9,300 |
| 2.5 round trips, starting from a guess of 10 Gbit/s | 2,340 to 2,420 | 6,370 to 6,860 |
| UCX, everything eager | 2,030 to 2,330 | 5,760 to 6,500 |

The guess was wrong in a way that no chain showed. On a full 16 Mbit/s link the handshake's round trip
is the link's own queue, up to 160 ms, and routine tiles were pushed whole ahead of an urgent one. The
limit now starts at 256 KiB and grows only by what was measured. That costs a pair its first three or
four large blocks, which also wait for TCP's slow start.

## Eight ranks on a quiet host

Two ranks on two cores each hid most of what is left. With eight ranks of four cores on a quiet 32-core
host, every thread wakes on a halted core with a cold cache. Seconds, three runs, each with one change:

| `block-chain` | No heads | 256 KiB heads | Poster writes one frame | Heads of 4 MiB | No page checks | UCX asleep, all eager |
|---|---|---|---|---|---|---|
| 16 KB | | 0.64 to 0.74 | | | | 0.51 to 0.60 |
| 200 KB | 0.97 to 1.05 | 0.75 to 0.89 | **0.65 to 0.79** | | 0.64 to 0.65 | 0.45 to 0.54 |
| 1 MB | 0.91 to 1.17 | 0.89 to 1.22 | | **0.68 to 0.84** | | 0.62 to 0.65 |
| 4 MB | | 0.76 to 0.78 | | 0.70 to 0.74 | | 0.64 to 0.66 |
| 200 KB, 2 ms path | 1.78 to 1.82 | 0.78 to 0.80 | | | | 0.65 to 0.67 |
| 1 MB, 2 ms path | | 1.16 to 1.22 | | 1.01 to 1.07 | | 0.91 to 0.95 |
| 4 MB, 2 ms path | | 1.12 to 1.22 | | 0.82 to 0.88 | | 0.76 to 0.77 |
| 200 KB, 64 connections | 1.22 to 1.47 | 0.92 to 1.04 | | | | 0.42 to 0.60 |

So the posting thread now writes only a long head's first frame, and a head may take 1.5 ms even on a
short path. A 256 KiB head had gained nothing at 1 MB, since the pull still woke every thread.

Long heads must come from one sender at a time. With three senders of 1 MB tiles, record p99 was 0.5 ms
without heads, 1.0 with 256 KiB ones and 1.6 with grown ones. Now a sender with a rival pushes only
whole blocks of up to 256 KiB, and that case is back at 0.5. Three senders of 200 KB tiles still raise it
from 240 to 500 us, for 9.5 Gbit/s in place of 8.0 to 8.8.

With all three changes, on a host of the same kind:

| `block-chain`, s | Short path | UCX | 2 ms path | UCX |
|---|---|---|---|---|
| 16 KB | 0.59 to 0.68 | 0.51 to 0.54 | 0.56 to 0.57 | 0.49 to 0.50 |
| 200 KB | 0.64 to 0.67 | 0.49 to 0.52 | 0.72 to 0.75 | 0.63 to 0.65 |
| 1 MB | 0.63 to 0.67 | 0.60 to 0.63 | 1.15 to 1.19 | 0.86 to 0.92 |
| 4 MB | 0.70 to 0.72 | 0.63 to 0.64 | 1.11 to 1.17 | 0.72 to 0.76 |
| 200 KB, 64 connections | 0.95 to 1.03 | 0.52 to 0.59 | | |

Record p99 under eight senders of 200 KB tiles was 275 to 311 us. On the long path the largest blocks
pay for the head's growth: fixed heads of 4 MiB took 0.82 to 0.88. Why 64 connections cost so much more
here than on shared cores (0.51 to 0.58) was not found.

UCX stays ahead. It writes from the user's buffer, checks no page, has no checksum or confirmation, and
connects before the clock starts. In a profile of the 200 KB chain, the two page checks and the
kernel's copy are 8% of all samples, the sender's copy 3%, checksums 2% and confirmations 5%.

## What it uncovered

`SlowLink.ThatWasFastAMomentAgoIsNotDead` failed: 256 KiB on a control connection whose link had just
dropped to 250 kbit/s made TCP time out twice, which then counted as a dead connection. Two eager
messages could have done the same. A longer patience did not help, since the redials join that queue.
Judging a connection by the peer's word did.

The simulator's scripts for paths that swallow bulk connections used a tile of 200 KB, which now
simply arrives. Their tile grew by one head, so that the same 200 KB must be pulled.

## Each size

Half a round trip in microseconds, the medians of two runs, with heads of 256 KiB:

| KiB | 4 | 16 | 32 | 64 | 128 | 129 | 200 | 256 | 257 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 50, 51 | 55, 58 | 87, 83 | 86, 90 | 105, 99 | 198, 181 | 278, 262 | 291, 288 | 293, 288 | 516, 497 | 1,077, 924 | 3,529, 3,540 |
| C++ | 55, 48 | 56, 53 | 66, 78 | 77, 80 | 94, 104 | 93, 119 | 159, 170 | 197, 225 | 215, 232 | 418, 421 | 848, 862 | 3,428, 3,435 |
| C | 42, 50 | 48, 65 | 69, 90 | 78, 80 | 91, 99 | 94, 117 | 164, 162 | 196, 199 | 229, 220 | 419, 429 | 859, 883 | 3,455, 3,423 |

The link lets 128 KB through at once. From 512 KiB on, a hop is the link's own time within 5%.
