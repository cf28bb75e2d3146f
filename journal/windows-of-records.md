# Windows of records: bursts, long records and capped flows

Model-made trials found four losses that looked unrelated. Three came from what a sender does once it has more than it may write.

Figures are three alternating runs on a quiet virtual machine of 32 EPYC cores, unless marked *busy*: four cores of a shared host, one run.
`fat` ran with `--queue ring`. [One patch](patches/record-window-trials.patch) has every switch, on the first form of the shards.

## Records of 8 to 32 KiB were pulled one by one

A message counted against its sender's [share](mid-sized-messages.md) until it was confirmed. Ten of 32 KiB spent it, and the rest were
announced and pulled. A pull costs a grant, two notices and several wake-ups, and all movers share one lock. With many priorities it
was worse: a pull that outranks those in flight is granted alone, so the same bytes took six times the packets.

| Option | Result |
|---|---|
| Grant pulls of different urgency together | Not built. Every pull would keep its other costs |
| A larger share | Not built. Early messages spend any share, since they are not confirmed |
| **Wait for the window, in which a long record takes several places** | Kept. The narrowest window holds one share, so a burst into a switch port is bounded much as before |
| The same with one place for each 8 KiB | Tried first, and dropped: 511 senders could have started with 1 MiB each |
| A quarter of the places | 55, 32, 96 in the `32k` row below. No gain |
| Read them straight into their buffers, as blocks are | 70, 87, 29 there, and on one thread 34, 30, 34 against 32, 31, 32. No gain |

| `fat`, thousands a second | Shards alone | Records paced | Blocks paced too |
|---|---|---|---|
| 12 KiB, tasks of 150 us | 56, 56, 61 | 192, 194, 195 | |
| `32k` | 34, 27, 34 | 86, 28\*, 95 | |
| 64 KiB | 25, 27, 38 | 32, 37, 39 | 14\*, 54, 57 |
| 128 KiB, tasks of 600 us | 17, 20, 22 | 14, 22, 21 | 27, 31, 31 |

\* That form of the shards often failed to split, with or without these changes. These runs have the rate of one thread.

**On one thread, pacing loses where that thread is full:** 32, 31, 32 against 39, 36, 38 for `32k`, and 23, 20, 22 against 30, 27, 28 for 64 KiB.
So blocks are paced only while either end is split. Records always are, since a full thread then splits. The floor of `32k` is 110.

| 23 senders run ahead with 12 KB, *busy* | Seconds | Packets | MiB on the wire | The receiver's CPU-us for each |
|---|---|---|---|---|
| Before, one priority | 5.0 | 229,000 | 3,769 | 17.7 |
| Before, 1,000 priorities | 10.0 | 1,419,000 | 3,846 | 42.4 |
| After, one | 2.9 | 237,000 | 5,410 | 12.1 |
| After, 1,000 | 3.0 | 225,000 | 4,938 | 9.4 |

The cost is bytes. A full early budget refuses a window of records, which is sent again, as it always was for 4 KiB.

## A late answer is not always a queue

The [window](urgent-records.md) shrank whenever a ping's answer took over 1.5 ms. A pause for grouping at each end does that with no queue at all.
The window then fell to 64, and a pair moved 64 records for each pair of pauses while its threads slept. That fits the reported median of 45 ms
on a third of a core. A busy host showed a p99 of 77 and 84 ms, and 17 and 11 with the new rule. Now a window that has run dry doubles, and one that is little used stays.

| p99 in ms of a burst of 4,000 records of 3 KB, at 25 Gbit/s | Before | After | With no pause at either end | With a fixed window of 4,000 |
|---|---|---|---|---|
| A busy receiver | 21, 22, 18 | 14, 20, 17 | 17, 15, 15 | 20, 22, 22 |
| A busy sender | 24, 33, 24 | 16, 22, 15 | 16, 22, 21 | 17, 17, 25 |
| From a hub to four peers | 29, 33, 11 | 14, 24, 21 | 12, 21, 27 | 21, 15, 20 |
| To a hub from four | 28, 16, 12 | 14, 18, 17 | 12, 19, 12 | 10, 19, 19 |

**The target of 7.6 ms is missed, and I was wrong that the window was the whole cause.** The last two columns remove it and the pauses, and gain nothing more.
In a trace of system calls on a busy host, the sender took about 150 us for each write of 256 KiB, of which 70 to 110 were in `sendmsg`, which there also
runs the shaper and the receiver's TCP. That is 7 ms for the burst with no wait at all. The rest was waits of 1 to 4 ms for a core, one or two in a burst.
So one thread on one connection cannot meet it. Next, try bundles for a burst that is known to be long, and count the waits on a quiet host.

## A full thread read too little at a time

After 128 KiB, a turn gave each further socket 32 KiB, and then wrote to all of them. With 16 peers that is ten records to a write, and a quarter of
the thread went to waking the readers. A turn that has cut a socket short is now followed by one that reads 1 MiB, as after a pause.

| One thread, thousands a second | Before | With all changes | Without the longer reads | Without the doubling |
|---|---|---|---|---|
| `150us` | 97, 99, 99 | 111, 111, 117 | 112, 103, 105 | 102, 111, 117 |
| `50us` | 109, 104, 111 | 137, 142, 140 | 116, 121, 125 | 133, 124, 135 |
| `64-peers` | 76, 76, 75 | 89, 74, 100 | 84, 79, 78 | 86, 73, 93 |

Once the engine is split, the longer reads gain nothing: 464 and 461 at 50 us, against 472 and 491.

| Elsewhere | Before | After |
|---|---|---|
| `rate 1k`, thousands a second | 804, 772, 733 | 723, 746, 831 |
| `rate 50k-8-threads` | 1,039, 892, 813 | 975, 932, 752 |
| `rate 1k-3-senders` | 935, 990, 861 | 845, 936, 857 |
| `bulk 16k`; `32k`, GB/s | 6.0, 6.8, 6.8; 7.5, 7.3, 7.9 | 6.7, 6.7, 6.9; 9.0, 9.0, 7.7 |
| `seismic-8x4`, s | 2.29, 2.28, 2.27 | 2.27, 2.28, 2.24 |
| `urgent-record`, p99 in ms, two series | 17, 17, 20; 22, 6, 13 | 15, 7, 8; 7, 9, 15 |
| `shallow-port`, ms | 2.2, 2.2, 2.4 | 2.1, 2.1, 2.1 |

## A cap on each flow

Records use one connection, and [bundles](bundles.md) began only at a rate that a capped flow never reaches.

| Option | Result |
|---|---|
| Several control connections for a pair | Not built. A tag's order, and repair, would have to hold across them |
| Bundles for any lasting backlog | Not built. A receiver that is short of CPU has one too, and bundles double its work |
| **Bundles when sends have waited 20 ms behind bytes that TCP has not delivered** | Kept. With flows capped at a fifth of the link, 4 KiB gets 0.91 of what eight sockets get, from 0.20, and 32 KiB 0.92 (*busy*) |

A send that has waited under 2 ms stays a record, so an urgent one does. The first form worked only once: its window had then grown past what the socket
holds, so it never pinged again. A sender now pings after a wait for its socket too. A link that is simply full looks the same, and gets bundles that gain nothing.

With the finished shards, four more runs on a busy host gave 0.82 to 0.89. But a pair's very first 96 MiB of 4 KiB got 0.3, where the first form had 0.77. That was not traced.

A message of low priority then passed the bundles as a record, which a test of collectives caught. It is now pulled behind them.

## What shipped, beside the finished shards

| `fat`, thousands a second | Before | After |
|---|---|---|
| `150us` | 104, 94, 99 | 117, **215**, 122 |
| `50us` | 108, 115, 115 | 131, **481**, 139 |
| 12 KiB | 61, 66, 60 | **192**, 66, **192** |
| `32k` | 33, 35, 32 | 30, 29, 30 |
| 64 KiB | 33, 38, 39 | 57, 58, 53 |
| 128 KiB | 23, 21, 22 | 35, 31, 37 |
| 256 KiB, tasks of 1 ms | 8, 10, 8 | 17, 18, 18 |
| `blocks` | 13, 23, 23 | 23, 26, 20 |
| `tiles` | 79, 76, 84 | 79, 85, 88 |

Of the first four rows, only the bold runs had the rate of a split engine. The others had that of one thread, so there the rule for splitting was the limit, and **`32k`
loses a tenth unless the engine splits.** `seismic-2x16`, `cg-8x4`, `halo-8x4`, `sweep-8x4` and `incast-7` stayed within 2.5%, and `bulk 64k` and `size-step` did not lose beyond their noise.

## What else was weighed

| | Result |
|---|---|
| Free operations kept for each core | 111, 111, 117 at 150 us against 120, 113, 120 with one list. The workers were not the limit, and [with shards it shipped](shards-near-the-roofline.md) |
| Confirming runs of records | Not built. Making and reading all frames' headers, and handling confirmations, were about 1% of a full control thread |
| Writing from the program's buffers | Not built. Copies and their prefetches, both ways, were 10% of that thread for 4 KiB and 13% for 32. The sender's part is mostly cache misses, which its checksum would then take |

That thread, at 4 KiB with 50,000 receives posted: 41% in `sendmsg`, of which 24 were the readers' TCP and wake-ups and 9 the clearing of pages; 7% in `recvmsg`; 10% copies;
2% checksums; and about 18% in `Lookahead`, the mailbox and the tables, which is cache misses. Those are what is left.
