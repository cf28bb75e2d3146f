# Sums: a butterfly for large arrays, and a tree for small ones

## The problem

A large allreduce went up and down a binary tree, whose inner links carry three copies where a ring's
carry under two. A small one stepped on workers and waited for a confirmation at each hop, and the time
jumped at 16 KiB. There was no reduce-scatter or all-gather, and a task runtime that sums gradients into
their owners needed 43 lines of its own. [A butterfly](unshipped/butterfly.md) had been built for a data
path that never shipped, and was slower on 256 crowded ranks.

The aims were 1.1 times a ring, and half the time for a small one, with no cliff. Figures are medians of
three runs on a quiet virtual machine of 32 EPYC cores, with shaped links and two cores a rank up to 16.

## Large arrays

The butterfly's slices were ported. They are now combined in copies, so that a bad page is an error, and
only once the opening exchange has shown that all members agree.

| | 32 MiB on 2 at 2 Gbit/s | On 4 | 16 MiB on 8 at 1 Gbit/s |
|---|---|---|---|
| Over a ring written by hand | 0.99 | 1.04 to 1.05 | 1.02 to 1.06 |

Segments of 1 MiB in place of 256 KiB took 312 and 358 ms in place of 252 to 265 in the last case.

## Small arrays

Microseconds for each of 300 allreduces of 8 bytes in a row, at 10 Gbit/s. The 32 ranks have one core each
and use loopback. Runs differ by up to a third, and those of the old code on 32 by more.

| Variant | 2 ranks | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Before | 360 | 448 | 672 | 1,219 | 1,535 |
| **Shipped: all to all up to 4, and a tree above** | 260 | 303 | 494 | 690 | 737 |
| Without a child's confirmation riding on the result | 263 | 310 | 634 | 900 | 913 |
| A tree at every size | 279 | 334 | 424 | 696 | 713 |
| A butterfly at every size | 258 | 326 | 503 | 604 | 935 |
| Shipped shapes, with no wait for confirmations | 192 | 258 | 443 | 703 | 725 |
| A butterfly with no such wait | 173 | 235 | 397 | 596 | 835 |

The guess was that the butterfly's fewer hops would win up to 64 ranks. They do not: every message costs
its sender a system call and brings a confirmation, and the tree has far fewer. An earlier series timed one
allreduce after a barrier, on the slowest rank, before the confirmation rode:

| Variant | 2 | 4 | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|---|---|
| Before | 340 | 380 | 620 | 940 | 880 | 2,200 | 7,240 |
| A tree | 302 | 377 | 475 | 898 | 848 | 1,939 | 6,345 |
| A butterfly of up to 16 leaders, each with a tree | 322 | 312 | 670 | 888 | 1,420 | 1,902 | 6,032 |
| Of up to 64 | 303 | 279 | 641 | 940 | 1,408 | 2,825 | 8,603 |
| The same with its steps on workers | 259 | 316 | 603 | 974 | 1,524 | 3,451 | 9,631 |
| Of all members | 291 | 291 | 651 | 888 | 1,494 | 2,828 | 15,530 |

So stepping without a worker gains nothing on few idle ranks, and a tenth to a fifth on crowded ones. Its
real worth is that a member with busy workers holds up nobody. Links here have no delay. On a network whose
hops cost far more than a system call the butterfly may win, so `Rounds` still takes any number of leaders.

**Half the time is reached only on 32 ranks,** and nearly on 16. On 2 to 8 it is 0.68 to 0.74. Not waiting
for confirmations would give about a half on 2 and 4 ([the patch](patches/unconfirmed-rounds.patch)). But
then a rank that has finished still owes messages. `close` would have to wait for them, and a rank that
exits or is stopped straight afterwards would fail the others. That was not worth 50 to 70 us.

## Where to switch

| us, whole; sliced | 32 KiB | 48 KiB | 72 KiB | 96 KiB |
|---|---|---|---|---|
| 4 ranks | 436; 617 | 525; 677 | 575; 698 | 773; 697 |
| 8 | 653; 1,342 | 731; 1,332 | 1,057; 1,346 | 1,383; 1,365 |
| 16 | 854; 2,032 | 1,177; 2,134 | 1,524; 2,860 | 1,947; 2,382 |

Counting the copies on the root's link suggested 32 KiB for a tree. That would have doubled the time at the
limit, since slicing has a high fixed cost. The limit is 88 KiB, between the last two columns, and was not
itself timed. On two ranks the curves cross between 192 and 256 KiB.

## A member that leaves

A member that leaves without entering must fail the others at once, and one that has finished must not.
With one root, each rank asked its parent whether it had taken its value. Now any member may be the first
to finish, but a value reaches it by exactly one path. So a rank asks the first hop on its path to the leaver.

## A tile to its owner

| Option | Why not |
|---|---|
| Each contributor sends its tile to the owner | The owner's link carries them all. Kept up to 32 KiB |
| A tree that grows as contributors post | The bits would depend on timing |
| A tree that every contributor works out | Each must know the whole set, and ranks that disagree on the size might never meet |
| **Contributors offer, and the owner lays out the tree** | Kept. Nothing flows until the last has posted |

16 MiB from 7 ranks at 1 Gbit/s takes 139 ms along a chain, and one transfer 135. The limits of 32 KiB, of
128 KiB for a segment and between chain and binary tree come from counting bytes and hops, and were not timed.

## Timed again

Three runs on a quiet host gave medians of 256, 312, 428, 615 and 676 us on 2, 4, 8, 16 and 32 ranks. Against the row *Before*, which
was not run again, that is 0.71, 0.70, 0.64, 0.50 and 0.44. A record's request and reply took 208 us there, and half of the old time on two
ranks is 180. So on few ranks the aim needs the unconfirmed rounds that were turned down above.
