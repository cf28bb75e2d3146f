# The wave example beside an MPI loop

The figures were taken during the attempt in [one-data-path.md](one-data-path.md), whose messaging has not shipped. The example has.

The aim was 1.25 times the speed of the better `MPI_Testsome` loop, and to be behind on no block size. **Both were missed.** On 32
cores the ratio was 0.91 to 1.08 ([the table](#the-times)), taken while the control thread still did all the reading.
The runs were cut off by a time limit, so some cases have two runs, and blocks of 32 on the large grid at 8x4 have none.

**The wrong guess** was that the cores are the limit, so that a spinning loop would lose a quarter of an 8x4 rank. It lost nothing:
7,050 us a step with three workers, and 7,140 with four and a nap. A step moves at least 16 bytes for each of 33 million points,
which is 76 GB/s, and a profile puts most of the stencil's time on a few loads. Tasks are queued first in, first out, so each step
sweeps the whole subdomain through the cache. When the workers wait for memory, no way of moving faces can gain much.

| Tried | Result |
|---|---|
| `-O3` for the stencil | GCC vectorises it. Kept |
| An AVX2 clone of the stencil | 10,340 and 8,010 us, against 8,870 and 7,350, on one core of a busy host. Dropped |
| `Waker::network_thread` in place of the relay | 2 ranks of 3 cores on a 64² grid: 670 us against 800 for blocks of 8, and 735 against 825 for 16. On 32 cores no difference showed. It is a set-up of the comparison |
| Running callbacks inside `push`, as the MPI loop runs its own | 775 and 800 us in that test. Dropped |

Not tried: running a block's next step while it is still in the cache. That would help both programs, and would make the exchange
a larger share of the time. The next thing to look at in Landfall is the small grid with blocks of 8, where the napping loop leads by 10%.

## The times

Microseconds a step, on one AMD EPYC host of 32 cores with links of 10 Gbit/s, as medians of three runs (\* of two):

| Ranks x cores | Grid | Block | Face | Landfall | MPI, spinning | MPI, napping | The better MPI over Landfall |
|---|---|---|---|---|---|---|---|
| 8x4 | 512² × 128 | 8 | 17 KiB | 10,150 | 10,310 | 10,230 | 1.01 |
| 8x4 | 512² × 128 | 16 | 34 KiB | 8,080\* | 8,430 | 8,340\* | 1.03 |
| 8x4 | 512² × 128 | 64 | 136 KiB | 7,260 | 7,050 | 7,140 | 0.97 |
| 8x4 | 256² × 128 | 8 | 17 KiB | 3,020 | 3,090 | 2,740 | 0.91 |
| 8x4 | 256² × 128 | 32 | 68 KiB | 2,360\* | 2,280 | 2,440\* | 0.96 |
| 2x16 | 512² × 128 | 8 | 17 KiB | 11,460 | 12,320 | 13,480 | 1.08 |
| 2x16 | 512² × 128 | 32 | 68 KiB | 6,590\* | 6,800\* | 6,950\* | 1.03 |

So they are about level. Three workers a rank are as fast as four here, which points to the host's memory as the limit,
and leaves a spinning loop its core for nothing.

## A full run of the soak test

One run of 30 minutes on 16 ranks, on three cores of a busy host, had 19 faults of each kind: 137 kills, 142 freezes and 57 cuts. All 514 snapshots and
the digest matched. From the end of a fault, the second checkpoint came after a median of 2.4 to 3.5 s, and 6.7 s at most. After ranks
froze for good, it came after a median of 18 s, and 26 s at most.
