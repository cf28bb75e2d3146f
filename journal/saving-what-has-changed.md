# Saving only what has changed, and giving the blocks back early

## The problem

A model-made estimate of a week's run lost 11 points of useful time on 4,096 machines to saves that block. With 1 GiB a rank
at 10 Gbit/s, a save held the program's blocks for 1.5 s, whether all had changed or none. A rank peaked at five times its state.
The link allows 0.86 s for all of it and 0.09 s for a tenth, and one core copies 1 GiB in 0.12 s.

## How to know that a block has not changed

| Option | Verdict |
|---|---|
| The program says so, by a flag or a version | Not built. One wrong flag restores stale bytes, long after the mistake |
| Equal checksums | Not built. A CRC is linear, so a change can keep it. `Changes.AChangeThatKeepsTheChecksumIsSavedToo` makes one |
| Dirty bits of pages | Not built. They miss a device's writes, and clearing them costs the program a fault on each page |
| **The same pin, or equal bytes** | Chosen. The last checkpoint holds the pin, so its address cannot have been reused |

A pin is still a promise, since anyone can make one of memory that changes. The first version trusted a predecessor in the
library's own memory, and checked only pins. But a restored block lies in that memory, so now every predecessor's checksum is
taken. It can only ever show a change.

## How a partner gets them

| Option | Verdict |
|---|---|
| The saver remembers what its partner has | Not built. Each loss, handover and failed save would have to keep that true |
| One get from the store for each block | Not built. The store's pool keeps the pages that it has had, which was [the third copy](bugs/saves-keep-a-third-copy.md) |
| **The saver sends a list of random stamps, and the partner asks for those that it lacks** | Chosen. It costs one round trip, and a new holder needs no special case |

The store is kept for parts that several members restore, since they relay them to each other.

`BlockPool` was no fit for the copies: it keeps its highest use, which is 3.2 times the state after a tenth has changed. So
each save has an allocation of its own, and gives back the pages of blocks as they go. Blocks under a page cannot do that, and
are copied anew each time.

## What it gains

`bench_saves` on two ranks with 1 GiB each, in blocks of 2 MiB, at 10 Gbit/s on a quiet host of 32 cores. Each figure is the
median of three saves, in three alternating runs of b12d0ef8 and 3350a3d9. The old version was run with 8 cores only.

| Seconds | Before, 8 cores | After, 8 cores | After, 2 cores | Limit | Target |
|---|---|---|---|---|---|
| Blocks held, all changed | 1.61, 1.41, 1.47 | 0.096, 0.105, 0.103 | 0.28, 0.31, 0.17 | 0.12 on one core | 0.3 |
| Save, all changed | The same | 1.33, 1.34, 1.34 | 1.55, 1.52, 1.38 | 0.86 | |
| Save, a tenth changed, compared | 1.52, 1.48, 1.46 | 0.19, 0.21, 0.20 | 0.30, 0.29, 0.28 | 0.09 | |
| Save, a tenth changed, pinned | | 0.14, 0.16, 0.22 | 0.23, 0.26, 0.26 | 0.09 | 0.2 |

| Memory over the state, the same in each run | Before | After, compared | After, pinned | Target |
|---|---|---|---|---|
| Peak, a tenth changed | 5.01 | 3.21 | 2.21 | 3.4 and 2.4 |
| Peak, all changed | 5.01 | 5.01 | 4.01 | |
| Between saves | 4.01 | 3.01 | 2.01 | 3.1 and 2.1 |

So the pinned save missed its target in one run of three, and always does on two cores. There the check of the unchanged pins
reads 1 GiB on the cores that move the rest. It was kept, since without it a write under a pin restores old bytes in silence.
That check first came before the release. Moving it beside the transfer cut the time that pinned blocks are held from 0.05 to
0.01 s, on a busy host that could show nothing about the whole save.

A save in which all has changed is still 0.5 s over the link's limit. The copy is not overlapped with the transfer, which could
gain 0.1 s, and the receiver faults in fresh pages as the bytes come. Neither was tried.

## What it costs

Two ranks on four busy cores, over loopback. Seconds for the second save, in which all has changed, in single runs.

| State of a rank | Before | After |
|---|---|---|
| 131,072 parts of 8 bytes | 6.6 to 7.0 | 1.6 to 2.0 |
| 65,536 blocks of 4 KiB | 1.3 | 0.3 |
| 2 million blocks of 8 bytes | 1.0 to 1.3, with 604 MiB | 1.5, with 861 MiB |
| One block of 8 bytes, on four ranks | 0.015 | 0.011 |

Tiny blocks lose, since each has an entry and a pin. At first they took 3.7 s, in a table of all stamps and in two sorts that
were not needed.
