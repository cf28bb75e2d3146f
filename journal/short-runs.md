# Faces of short runs

## The problem

A face of 16-byte runs went to the kernel as one `iovec` each, with a page check and a checksum call for
each. 262 KB took about twelve times as long as packing by hand, and over 16,384 runs were refused.

## The design

The list is compressed into evenly spaced runs as it is read. A send is packed by its posting thread.
A tile is received into one block and unpacked by a copier.

Unpacking in the callback's job would have saved that hand-off, and used a core that has the grid in
its cache. But a program may free a buffer once `close` has returned or a later `drain` has completed,
while that job is still queued.

## What it costs to be safe

By hand, a bad page crashes. A tile's must fail instead, so its pages are checked: 9,200 of them for a
2 MB face in rows of 288 bytes. Microseconds for a step of a swap, three runs on a busy host:

| Check | 2 MB by hand | As runs |
|---|---|---|
| One byte of each page | 3,000 to 3,350 | 3,740 to 5,300 |
| [The same, 240 pages at a time](patches/fused-page-checks.patch), to keep them in the TLB | 2,610 to 3,390 | 3,930 to 4,820 |
| **One look at `/proc/self/maps`, and `mincore`** | 2,370 to 2,860 | 2,920 to 3,250 |

In the first row's profile the touches were about a fifth of all samples. What is left is reading two
lists that are as large as the data (4% of that profile), and the copier's wake-up. Only a call that
takes a stride instead of a list could remove the first. Prefetching in the copy loops gained nothing.

On a quiet 32-core host, where the copier wakes on a cold core, three runs gave:

| Face | By hand | As runs |
|---|---|---|
| 36 KB | 265 to 307 | 275 to 307 |
| 256 KB | 533 to 721 | 883 to 1,009 |
| 2 MB | 4,220 to 5,760 | 5,230 to 6,120 |

## Memory

The first version packed every such list. A hundred pending sends of one 16 MB face then held 1.5 GB.
Now a process packs 32 MiB at a time, in messages of up to 4 MiB, and the rest moves in place. Finding
a chunk's pieces is a binary search, where it had been a walk from the first.

`landfall chaos --seed 91005 --faults hiccups` then broke `memory_budget`: 710 gather sends of 110 KB
waited for late receives, and their copies took a process from 8 to 26 MB for one sample. Nothing leaked,
but the rule allows 16 MiB for all that has no budget. The bound is now 8 MiB. The price is that a rank
with more than that in strided faces at once moves the rest in place, which is slower.
