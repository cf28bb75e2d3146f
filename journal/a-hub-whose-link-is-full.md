# A hub whose link is full

A model-made test of the limits kept 100 records of 4 KiB and two tiles in flight between a hub and each of 63 ranks. Records waited up to
28 s, sound links were called dead, and now and then the hub was lost with no fault. These were three bugs, with separate causes.

**Method.** 64 namespaces on one bridge, with an MTU of 9,000. Each link is a `tbf` of 500 Mbit/s, with a queue of 1 MB in the host and
256 KiB in the switch. The whole job had two to four cores of a crowded host, with Linux 7.3, for 15 to 30 s. The link was full all the same:
26,000 records a second, and a mean wait of 0.24 s. Old and new ran side by side or in turn. A row with one figure is one run.
`tests/faults/full_hub.py` builds the same network, and [the switches](patches/full-hub-switches.patch) are those of the trials.

| | Longest wait, s | Warnings of dead links | The hub was lost |
|---|---|---|---|
| 0.6 | 7.3 to 24.3 | 10 to 32 | In 3 of 7 runs |
| No overflow | 1.9 | 44 | Yes |
| The three fixes | 2.4 to 3.5 | 0 in 8 runs, and 1 in one | In 0 of 12 |

The first test's own script looks only every 2 s. It now sees 1.5 to 2.1 s.

## 1. The long waits were the overflow

All 125 overflows of one run began with no rate to beat, and none ended. `OverflowTrial` takes 50 ms between two answers for a pause of
the sender, and at this hub every answer takes longer. An overflow also ends when the pair has no transfer, but a tile is always there.
So the first records that waited were pulled, over a few flows, while later ones kept 63 control connections full.

| Option | Result |
|---|---|
| Delete the overflow | 1.9 s. But with flows capped at 400 Mbit/s of 2 Gbit/s, `bench rate` with 4 KiB fell from 42,000 a second to 12,000 for one sender, and from 58,000 to 36,000 for three, in 3 runs of 3 |
| Judge every trial, or none beside a tile | Not built. A failed trial still strands its records, and with no tiles the longest wait was 12.1 s |
| Count the node's connections | Not built. One heavy pair in a large job would lose its overflow |
| An eighth of both ends' bytes, in spans of 3 MiB | Right for 63 ranks. With 16 ranks and deeper windows, one window passed for an eighth, and the result was 0.6's |
| **The same, over the last 32 to 64 MiB** | Kept. With 16 ranks, 2 overflows began where 33 had. The longest wait fell from 3.0 s to 1.9 and 2.4. The mean rose from 0.28 s to 0.4, since tiles now get their part of the link |

With one, three and seven senders on flows of 400 Mbit/s, the kept form is level with 0.6. An overflow begins 3 MiB later, and over
eight equal senders get none. Twelve on flows of 100 Mbit/s now get 36,000 a second, where the overflow gave 25,000 to 45,000.

## 2. Why congestion passed for a bad MTU

I expected the overflow and the switch's port. It was neither. Every failed stream was one on which a rank pulled *from* the hub, and with
a deep queue in the hub's own host there was no fault at all.

1. The control connections keep the hub's own queue full. It counts bytes, so it takes a handshake and refuses a chunk of 43 KB.
2. TCP does not count a refused packet as sent. With nothing in flight it waits for its probe timer: 0.22 s, and then 0.45 s. `ss` showed
   72 to 128 of the hub's streams in that state at any moment. There were 54,000 such drops, and only 778 retransmissions.
3. After 1.2 s the receiver dials again, is answered, and counts a fault. It gives each later attempt 0.4 to 0.5 s.
4. **The hub's window held the new stream's first grant for 0.2 to 0.3 s of that.** So the receiver reset the stream just before TCP's
   second try, which is a single packet and often passes. Twelve such attempts in a row give the verdict.

The measure is the oldest trouble at which an attempt failed. The peer is lost at 7.5 s. All rows are without the overflow.

| Option | Oldest trouble, s |
|---|---|
| As it was | 7.3, and lost |
| Push each stream's unsent bytes at every tick | 7.1, and lost |
| A least TCP timeout of 20 ms, which the probe timer ignores | 7.1, and lost |
| Write chunks as single packets | 6.6 |
| Chunks of 10 KB after a fault | 5.6 |
| **A stream's first grant waits one tick** | 2.9, and 2.5 to 4.0 in eight later runs |
| The last two together | 3.0 |

## 3. Dead links were lost races

Each fault starts a search for a route. All routes end on the hub's link, which loses their trials alike, and the direct route has two
trials among many. So it now keeps getting trials for 2.5 s while it carries a stream. With the other two fixes there were 55 warnings
in 20 s. Heeding only a stream seen during the search left 0 to 7 in 30 s, each when the control connection had stalled too. Heeding the last 2 s left
nearly none. A link that passes a stream but no new calls is left up to 2 s later.

## What stands in the way

**The longest wait is still 10 to 14 times the mean, and the loss is only less likely.** The fixes mend the judgements, and the queue is as
full as before. Ranks still reset 1,400 to 2,700 streams in 30 s, and control connections still stall for over 1.2 s. Pushing those at each tick
changed nothing. With 100 ranks and ports of 160 KiB, the old rules lost the hub, with 106 warnings and a wait of 18 s. The new ones kept
it, with 11 warnings and 4.6 s, but a trouble reached 6.1 s of its 7.5.

The cause is that records obey no limit for the node as a whole. A window never falls below 64 records, which for 63 peers is 16 MB on a path
that holds 1 MB. `ss` showed 2 to 5 MB in the control sockets, and 4 to 5 MB in those of chunks, since a grant passes the window after 0.3 s on
each of hundreds of streams. The next section has the trials of narrower windows.

With a queue of 64 MB in the hub's host, the longest wait was 2.4 s and the mean 0.36. Queues that count packets, as `fq_codel` does, and
separate machines were not tried.

## Narrower windows would do it, but no safe rule was found

These runs took 20 s on two crowded cores. The first three rows have the smaller answers on the chunks' side, and the others do not.
[One patch](patches/hub-window-switches.patch) has the switches.

| Records in a window | Longest wait, s | Mean | Packets that the hub's own queue refused |
|---|---|---|---|
| As shipped | 2.6, 2.6, 3.5 | 0.23 | 27,000 to 39,000 |
| At most 8 | 1.9, 3.7, 2.6 | 0.26 | 11,000 to 32,000 |
| **At most 2** | 2.2, 1.0, 0.7 | 0.36 | 140 to 1,500 |
| At most 2, with no tiles at all | 1.7, 1.8 | 0.22 | 0 |
| Down to 2 while TCP's round trip is late | 2.5 | 0.38 | 11,000 |
| The same, with no tiles | 4.4, 1.1 | 0.22, 0.28 | 370, 1,200 |
| The same, with linear timeouts for thin streams: tiles, no tiles | 5.1, 7.5 | 0.33, 0.24 | 21,000, 30,000 |
| As shipped, with a least TCP timeout of 20 ms | 2.0, 3.2 | 0.24 | 50,000 |

So a budget of 0.5 MB meets the target, and one of 2 MB gains nothing. Even then the switch's port drops about 1% of the packets, since one
packet from each rank is more than it holds.

**None of this shipped.** Two records for each round trip would cripple any faster hub, so the budget must follow the link's rate. Lateness
does not show that rate. [Between virtual machines](windows-on-paths-with-jitter.md), a hub's round trips took 11 ms at the median and 17 at
the 90th percentile, as long as this hub's full queue, and there the widest window was the fastest. Steering by lateness was unsteady here too.

What is left to try is a budget from the node's *peak* rate, tiles included, divided among its busy connections and told to each peer. It
needs a safe start, and runs on separate machines.

## The chunks' side

A sender answered each stream that had waited 0.3 s with a whole chunk, and all at one tick. Each receiver had several streams. Now such answers get every other place in the window a tick
earlier. A receiver whose chunk took 0.1 s among 16 rivals asks for 10 KiB at a time, and dials no further stream, until its turn comes.

| The modelled switch: 100 receivers, 500 Mbit/s | The urgent one's part of the link | The queue's p99, ms |
|---|---|---|
| Neither change | 0.14 | 38 |
| Only answers within the window | 0.26 | 15 |
| Only small grants, on one stream | 0.87 | 14 |
| Both | 0.82 | 8 |

| The hub above, with tiles of 8 MiB, for 15 s on crowded cores | 0.6 and the three fixes | Now |
|---|---|---|
| Bytes in the chunks' sockets, MB, in one run each | 5.2 | 0.3 |
| The hub's sockets | 600 to 760 | 240 to 260 |
| Its connections that were reset in 12 s | 3,000 3,700 5,000 | 630 910 |
| The longest wait, s, beside a mean of 0.23 to 0.26 | 1.9 2.1 2.3 | 2.3 3.2 |
| The same with 2 records for each rank, not 100 | 0.68 0.68 | 0.25 |

No link was called dead in any of these. **The longest wait is no shorter,** since the control sockets still hold 3 to 8 MB, and the host's queue refuses 17,000 to 29,000 packets. 100 ranks were not
run again. In the model, a sender with 127 receivers and too few sockets for two streams each can stay spread over all of them: the urgent one got 0.04 of a link of 2.5 Gbit/s, where it had 0.79.
