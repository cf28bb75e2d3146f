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
| The posts are left | 151, 163, 145 | 21, 23, 20 | 95, 85, 104 |
| That, with no lending while notices wait, and no reading for late shards | 150, 151, 158 | 19, 20, 22 | 151, 116, 94 |

The simulator failed the same 4 of 6,000 schedules with shards, and the same 1 of 1,000 with views too, before and after. None of 3,000 with bundles failed.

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
