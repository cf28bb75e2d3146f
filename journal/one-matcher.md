# How far one matching thread can go

The target for `rate` is twice ZeroMQ on four connections: 1.55 million records a second for `1k`, 1.31 for `50k-8-threads` and 1.92 for
`1k-3-senders`. **All three are missed.** This entry follows [bundles.md](bundles.md) and [record-rate.md](record-rate.md), which have the earlier attempts.

Figures are from virtual machines of 32 Zen 3 cores. Host A lost much time to other machines, and B almost none. Rates are thousands of 4 KiB records a second, in
alternating runs of 0.6 s. [The switches and scripts](patches/one-matcher-trials.patch) are kept.

## The roofline of each row

For each record, the receiver's matching thread must take a post from another core, find a table entry three times, touch a page, and read and write
a frame of 48 bytes. That is about 12 cache lines on four pages. With everything in its cache, as with 32-byte records and no workers, all of
that and the callback took 0.8 us on a busy Zen 4 host, and no function had over 6% of it.

| Row | The target allows for each record | Limit | Cost | Records a second at most |
|---|---|---|---|---|
| `1k` | 0.65 us | The receiver's one worker | 0.86 us. On A, about half was the benchmark's own check and callback | 1.17 million |
| | | One matcher, timed with 32-byte records | 0.77 us | 1.30 million |
| `50k-8-threads` | 0.76 us | One matcher, the same way | 0.67 us | 1.49 million |
| | | The sender's four movers | 3.24 us | 1.23 million |
| `1k-3-senders` | 0.52 us | One matcher, the same way | 0.61 us | 1.65 million |
| | | The receiver's eight cores, for all its threads | 5.43 us | 1.47 million |

These are today's costs on B, and not the hardware's: bare TCP moves 2 to 5 million. **But each row has a limit below its target that is not the matcher.** So shards by peer
were not built. They would leave two rows as they are, and take the third to 1.47 million at best.

## What is left

CPU-ns for each record on B, with the kernel's part in parentheses. The first five of the [trials that failed](#what-failed) were switched on.

| Thread | `1k` | `50k-8-threads` | `1k-3-senders` |
|---|---|---|---|
| The rate under the profiler | 656 | 837 | 843 |
| Receiver's matcher | 1,441 (490) | 1,224 (224) | 1,188 (289) |
| Its movers | 2,927 (2,201) | 2,350 (1,668) | 2,408 (1,736) |
| Its workers | 857 (112) | 2,319 (493) | 1,832 (418) |
| Sender's matcher (one of the three) | 1,252 (447) | 1,172 (211) | 602 (264) |
| Its movers | 3,287 (2,241) | 3,244 (1,944) | 968 (607) |
| Its workers | 813 (221) | 1,196 (335) | 574 (251) |

- **`1k`** is a loop of seven wake-ups with only 1,000 records in it. A turn has about 50 records, so a third of each matcher is the kernel's.
- **`50k-8-threads`:** both matchers are full. The receiver's spends 320 ns in `Lookahead`, mostly on the first prefetch from a page, which I read as misses of the TLB. No other function has over 61.
- **`1k-3-senders`:** the receiver's matcher is full. `Lookahead` has 194 ns and waking others 97, and nothing else over 42.

A matcher takes twice as long for a bundled record as for one of 32 bytes, although it copies none of it. My guess is that the movers, which share its caches and perhaps its core's
other thread, are the cause. The processor's counters were not there to confirm it.

## Prefetches in a burst are dropped

The profile showed misses on lines that `Lookahead` had just asked for. It asked for 160 lines at once, or for a bundle 640. A small program on Zen 4 had one core write 512 objects, and another
use them in a shuffled order, with 55 ns of work for each. Nanoseconds for an object:

| Lines in an object | No prefetch | Bursts of 32 objects | The same with real loads | Three objects ahead |
|---|---|---|---|---|
| 1 | 185 | 116 | 84 | 63 |
| 3 | 203 | 175 | 107 | 73 |
| 9 | 238 | 227 | 176 | 115 |

## What shipped

Medians and ranges of five runs on B.

| | `1k` | `50k-8-threads` | `1k-3-senders` |
|---|---|---|---|
| Before (b9a9d63) | 586 (559–701) | 721 (636–789) | 589 (522–767) |
| Cheaper records | 677 (599–703) | 827 (749–880) | 678 (635–696) |
| That, and the first five trials of the next table | 687 (640–720) | 826 (810–883) | 666 (619–816) |
| That, and no pause for grouping while bundles are under way | 719 (659–795) | 874 (778–898) | 794 (722–885) |

The parts of "cheaper records" were timed only together. Each was chosen from a profile:

- `Lookahead` asks for a few lines with each message.
- The engine's part of an `Operation` is six cache lines, where it was spread over nine.
- Each post names the eighth before it from its thread, so the mailbox's chain is not one miss after another.
- A header's checksum uses the processor's instruction directly. ISA-L took about 7% of a matcher for headers and 32-byte payloads.
- A receive joins its haul as it matches, which saves a pass of about 160 ns for three senders on A.

What shipped has none of those five trials. It was timed on a third host, in five alternating runs of the usual length. Every digest agreed in its first six digits, which is all that was printed.

| Case | Before (0d55a90) | After (e358cd0) |
|---|---|---|
| `rate 1k` | 698 (675–711) | 825 (805–865) |
| `rate 50k-8-threads` | 793 (754–852) | 972 (941–983) |
| `rate 1k-3-senders` | 697 (638–795) | 988 (896–1,002) |
| `rate 1k-one-tag` | 683 (650–727) | 767 (666–796) |
| `bulk 64k`, GB/s | 7.06 (7.03–7.60) | 7.17 (6.54–7.31) |
| `cg-8x4`, s | 1.76 (1.75–1.79) | 1.77 (1.74–1.85) |
| `seismic-8x4`, s | 2.27 (2.23–2.32) | 2.26 (2.21–2.32) |
| `seismic-2x16`, s | 1.58 (1.57–1.68) | 1.58 (1.57–1.64) |
| `record-chain`, s | 0.927 (0.921–0.964) | 0.961 (0.942–1.003) |

I expected the graphs to gain, and they did not. **`record-chain` may have lost 4%,** and the cause is not known. Earlier forms of the change were 5% faster on A and 2% slower on B.
A lone record skips the lookahead, unless an acknowledgement comes before it in the same read, so look there first.

## What failed

Medians of five on B. The first five were each taken out of the last row above, and the others added to it. One binary's runs differ by a tenth or more.

| Trial | `1k` (719) | `50k-8-threads` (874) | `1k-3-senders` (794) |
|---|---|---|---|
| Without hints by which `ThreadPool` prefetches a batch | 726 | 922 | 785 |
| Without the movers' prefetch of a bundle's next member | 731 | 894 | 806 |
| Without twice the distance for prefetches | 732 | 908 | 719 |
| Without the rule that a worker wakes no other while one is waking | | 855 | 796 |
| Without reading the clock only every 32 posts | | 890 | |
| Deep sockets | 736 | 880 | 757 |
| Those, a window of 16 MiB, and all senders served at once | 567 | 896 | 808 |
| The same with one flow for each sender | | | 781 |
| Deep sockets, that window, two flows, and bundles from 16 KiB | 782 | | |

On A, three runs each showed no gain from these: grants that a mover writes in place of the matcher, releasing sends in the turn of their confirmation, delivering before a
turn reads, 128 posts in a turn, and bundles of 32. Four flows for each of three senders lost 6 to 11%. Huge pages for the whole heap gained nothing on the Zen 4 host.

Three of my own changes did harm, and were caught before they shipped:

- A table with fewer entries in a bucket broke the early budget in `Flood.OfTinyMessagesInReverse`.
- A second walk over the mailbox's chain lengthened the turn that collects 200,000 cancels, and a test of depth failed once.
- GCC dropped every call of a function that only prefetched, once it no longer inlined it. That cost the sender 130 to 180 ns.

## What to try next

1. The movers' 5.6 us for a record at both ends, where bare TCP with checksums took 1.8 on another host. It is the largest part, and it probably slows the matcher too.
2. One frame and one confirmation for a run of records, and a table entry inside its first operation, which would save a page.
3. Only then shards, by the plan in [record-rate.md](record-rate.md).
