# Blocks of up to 256 KiB, inline

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

This follows [mid-sized-messages.md](../mid-sized-messages.md). Figures are from 4 ranks of 2 cores unless they
say otherwise, on a host that was busy with compilers. Only runs in one row were taken side by side.

## The problem

A share was 256 KiB of *unconfirmed* bytes, and a sender that had once announced went on until all of those
were confirmed. But a confirmation waits for a ride, or for a late receive. So two halo faces used up a
share, and one late receive turned every later block into a pull. The network only needs *unacknowledged*
bytes bounded, and the early budget bounds memory already.

## Each change

Seconds, two runs, with thousands of voluntary context switches:

| | Release | Freed by the acknowledgement | And a share of 512 KiB | And inline up to 256 KiB | And no rule for streams |
|---|---|---|---|---|---|
| `halo`, 128 KiB | 1.31, 1.33 (13) | 1.30, 1.45 (14) | 1.30, 1.32 (14) | 1.27, 1.30 (13) | 1.29, 1.30 (13) |
| `halo`, 200 KiB | 1.68, 2.03 (23) | 1.59, 1.74 (20) | 1.66, 1.86 (20) | **1.47, 1.52 (15)** | 1.44, 1.59 (15) |
| `shuffle` | | 2.09, 2.28 (30) | 1.95, 2.01 (30) | 2.22, 2.27 (30) | **1.86, 2.01 (21)** |
| Chain of 200 KiB | 0.61, 0.93 (10) | 0.68, 0.71 (8) | 0.66, 0.73 (8) | 0.66, 0.70 (8) | 0.57, 0.94 (8) |

The stock `halo` gains next to nothing here, and the chain nothing: a whole head was one write already.
The prototype's 16% and 40% were not reproduced.

`shuffle` needed the rule for streams gone, but a stream on a slow link needs it, or every sender keeps its
share in the switch for good. They differ in whether the announcements wait for receives, which the receiver
knows. So it says so in its acknowledgements, and `shuffle` keeps its 21,000 switches.

That let early payloads fill the budget: `early 32k` grew by 34 MiB in place of 26. So the receiver also says
when one sender holds a sixteenth of it, or all of them a quarter. That still left 27 to 30 MiB, so a sender that
is far ahead of all the others together is stopped at 256 KiB.

A message is now charged only for its bytes beyond 8 KiB. Before, 32 messages of 8,200 bytes overran a share
that any number of 8,192 did not.

## An incast that no share sees

Seven senders that each keep one 200 KiB tile in flight never overrun a share. Record p99 in microseconds,
three runs, on 8 ranks of one core:

| | p99 | Gbit/s |
|---|---|---|
| Release, where these were pulled | 633, 696, 2,657 | 7.8 to 8.2 |
| Inline | 1,264, 1,527, 1,897 | 9.7 |
| Inline, and a leaky bucket at the receiver (**kept**) | 794, 820, 942 | 8.3 to 8.5 |

| Option | Why not |
|---|---|
| Count rivals, as for heads | A halo's six neighbours are rivals too |
| The time for which a frame is partly read | A block that comes in one packet never is |
| TCP's smoothed round trip at the sender | It needs no rate, but is slow and includes delayed ACKs. Not built |

The bucket assumes 10 Gbit/s. On a slower link such an incast is bounded only by the shares, 4 MiB in all.
It was 6 ms deep in that table. It is now 24 ms, so that a stall of the host does not empty it. That is by
reasoning: the host was too noisy to show a difference.

It still lost on 32 cores, with eight senders: 1,100 us against 255. Counting showed why. Whenever pulls dipped
below the bucket's rate, it emptied, and up to a third of one sender's first 500 tiles went inline. Record p99
in three runs, on a host with much steal time:

| Release | The bucket | Always on | No heads during an incast | Leaking at 5 Gbit/s |
|---|---|---|---|---|
| 851, 872, 2,241 | 512, 1,269, 2,111 | 268, 289, 513 | 869, 1,181, 1,600 | 288, 313, 653 |

A slower leak throughout would bring `multigrid`'s bursts close to setting it off. So it leaks at 4 Gbit/s only
once it has been set off.

## What did not show a gain

Setting `SO_RCVLOWAT` to the rest of a long frame, and raising `TCP_NOTSENT_LOWAT` to 1 MiB, changed neither the
time nor the number of context switches of `multigrid` or of the chain. Both were dropped.

For 4 KiB records in `rate`, five runs each: copying in place of writing from the buffer, prefetching the whole
next payload, and holding 128 confirmations in place of 24. All had medians of 346,000 to 393,000 a second, with
single runs from 231,000 to 440,000. Both progress threads are over 80% busy there. Their largest costs are the
checksum's first read of a payload that another core wrote, and the kernel's copies. A million a second would
take a second thread at each end.
