# The rate of records, and what a recall costs

## The problem

`rate 1k-one-tag` had lost 14% since 00bbf9f0. `rate` was far from twice the best peer. And beside tiles, the node had the split engine for
26 to 57% of the time ([shards near the roofline](shards-near-the-roofline.md)).

Figures are thousands of records a second, on virtual machines of 32 EPYC cores, with the variants of one build run alternately. The switches are kept, [for host A](patches/rate-first-trials.patch) and
[for host B](patches/rate-trials.patch). Host A was slower than the gate's, and lost one to two cores to other machines in the runs of `fat`.

## The loss on one tag

It came from 5f21a05c, which let two chunks of 256 KiB share a call, for `bulk 256k`. A full bundle of 4 KiB records is just that long, and on one tag
bundles are full. With 1,000 records in flight the rate is set by the time that one takes to go round. Each then waited for twice the bytes at
both ends, and the receiver's mover checked its 64 pages, which it had not done before. A full bundle now moves alone again. The earlier guesses, the shelves and the
ready queue, were wrong.

## Each change by itself

On host A. Each row of a table adds to the first, unless it says otherwise.

| | `1k-one-tag` | `1k` | Verdict |
|---|---|---|---|
| Before | 542, 629, 679, 591 | 716, 725, 679, 665 | |
| A bundle moves alone | 666, 681, 728, 676 | 732, 762, 752, 669 | **Kept** |
| That, and the sender's engine touches no page | 667, 674, 734, 713 | 802, 725, 720, 640 | Nothing |
| That, and neither does the receiver's | 689, 674, 713, 674 | 721, 696, 755, 674 | Nothing. Only a bound, since it is unsafe |
| A bundle alone, and the small cuts below | 716, 717, 724, 716 | 708, 734, 751, 679 | **Kept:** 5% on one tag, and nothing on many |
| Those, with `-flto` | 788, 731, 724, 708 | 685, 715, 700, 713 | Nothing here |
| Those without it, in bundles of 32 | 577, 568, 614, 584 | 678, 596, 526, 546 | A fifth slower |

The small cuts were timed only together. A header's checksum is inlined and written in place. The clock is read after 32 sends or receives, and not 4. A mover
does not time the touch of each member of a bundle. And the look-up of a slice's table is inlined.

| `1k-3-senders`, on eight cores | | |
|---|---|---|
| Two shards | 694, 736, 707 | |
| No shards, and so bundles | 525, 641, 690 | |
| Three shards | 885, 916, 900 | **Kept,** for ranks of 8 to 11 cores. One of two shards had two of the three peers |
| Three, and the small cuts | 906, 945, 992 | |

| `fat`, two runs | `150us` | `50us` |
|---|---|---|
| Before | 210, 209 | 372, 370 |
| The small cuts | 213, 205 | 388, 375 |
| Those, with `-flto` | 214, 206 | 427, 413 |

**Link-time optimisation may be worth a tenth at 50 us.** Two runs on a starved host do not show it, and every test's link would pay for it, so it is not used.

## A tick leaves the shards' posts alone

Each turn of the node began by running the posts of all slices. So after a wait for a shard that had lost its core, one thread worked off what 24 workers had posted
meanwhile, and wrote it too, while more came. Now a turn with no post, errand or event of its own leaves them in their boxes.

That is safe because a notice could always pass a post. The turn still runs them where their order against something else counts: with a readmission pending, with an
urgent lane, or with a subscription and early messages. It also runs them for a shard that has had no turn for 10 ms.

| `fat tiles` on host A | Records | Tiles, Gbit/s | p99, ms |
|---|---|---|---|
| Before | 137, 134, 131 | 21, 19, 24 | 153, 149, 146 |
| The posts are left, even in turns with events | 151, 163, 145 | 21, 23, 20 | 95, 85, 104 |
| That, with no lending while notices wait, and no reading for late shards | 150, 151, 158 | 19, 20, 22 | 151, 116, 94 |

**What shipped is stricter, and shows no gain.** It runs the posts in any turn with an event, since a handshake may begin a session. On the quiet host B:

| `fat tiles`, all at 25 Gbit/s | Records | Recalls in 0.9 s | Those with events | Ms of waiting for shards | Ms with the node, in all |
|---|---|---|---|---|---|
| Every turn runs the posts | 166, 162, 157 | 35, 103, 54 | 20, 64, 29 | 39, 111, 70 | 257, 467, 372 |
| As shipped | 157, 160, 170 | 64, 91, 69 | 37, 62, 43 | 72, 116, 72 | 332, 479, 316 |
| That, with no lending while notices wait | 171, 157, 175 | 23, 32, 21 | 9, 24, 6 | 16, 49, 12 | 126, 230, 94 |

I had taken the recalls for ticks. Over half have events, probably the movers' dials, and none has a post of the node's. The wait is only a quarter of a recall's cost.
So the next step is to leave the posts in turns with events too, once it is shown that no session can begin without a pending readmission, and to try the third row
again. That row also bounds the gain: with the node at a tenth of the time, the rate is 175 and not 195.

The simulator failed the same 4 of 6,000 schedules with shards, and the same 1 of 1,000 with views too, before and after. None of 3,000 with bundles failed.

## The result

On host B, which lost almost no time to other machines. The peers and floors were not run again.

| Row | 00bbf9f0 | Now | Now, with one change undone |
|---|---|---|---|
| `rate 1k-one-tag` | 745, 760, 723, 765 | 738, 758, 736, 764 | Bundles share calls: 674, 711, 691, 727 |
| `rate 1k` | 813, 740, 776, 872 | 824, 790, 824, 816 | The same: 876, 780, 930, 805 |
| `rate 1k-3-senders` | 1,100, 990, 909 | 1,267, 1,197, 1,207 | |
| `rate 50k-8-threads` | 750, 655, 754 | 846, 756, 819 | |
| `fat 150us` | 209, 210, 214 | 220, 220, 218 | Every turn runs the posts: 221, 219, 220 |
| `fat 50us` | 473, 468, 458 | 522, 508, 510 | The same: 537, 503, 503 |
| `bulk 64k`, GB/s | 7.0, 7.0, 5.9 | 7.1, 6.5, 6.9 | |
| `record-chain`, s | 1.060, 1.069, 1.092 | 0.967, 0.988, 0.954 | |

The gains of `fat` and of the chain are from earlier work in that range. Shards that never pause did nothing for three senders: 1,262, 1,188, 1,134.

## How near the limit

In `rate 1k` at 598, under the profiler, in CPU-ns for each record, with the kernel's part in brackets:

| | Engine | Movers | Worker |
|---|---|---|---|
| Receiver | 1,560 (510) | 3,590 (2,690) | 1,200 (110) |
| Sender | 1,440 (480) | 3,750 (2,530) | 1,030 (240) |

**Twice the best peer is missed.** It allows 770 ns. Both engines are about nine tenths full. Waking other threads and being woken is a tenth of each, and `Lookahead`'s waits for lines that
a worker has written are a tenth. No other function has over 4%. So no local change can halve them, and the receiver's one worker would be the limit next.
One sender needs shards by tag, or one frame and one confirmation for a whole bundle. The nearest smaller step is an operation whose engine part the worker never
constructs or destroys, so that three of its six lines stay with the engine.

**With three senders, the senders are now the limit.** Each one's engine is 96% busy, and half of that is its copy, the checksum and the kernel's copy. They get no bundles, since a split
receiver takes none. Bundles inside shards are what is left.

**`fat 150us`** has 220 on 3.3 to 3.5 cores here, against a target of 225 on under 3. Workers take most turns. In their profile, the largest single cost outside tasks is waking the neighbours, at
1.1% of the samples. Taking jobs has 0.9%, the three copies 1.2%, `Lookahead` 0.7%, and taking operations from the pool 0.4%.

**`fat tiles`** has 160 to 170 against 195. Of the movers' samples, 33% are the kernel's two copies, 16% checksums and 16% waking and switching, as [before](tiles-on-a-fat-rank.md#how-near-the-limit).
Nothing here aimed at `bulk`, at the cores that tiles cost, or at spreading gets and receives from any source.
