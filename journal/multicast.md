# Multicast and the other collectives

## The problem

A tile of 16 MB or more must reach 64 ranks in at most three times one transfer, where sending it
from the root would take 63. A receiver that posts late must hold up nobody and be sent nothing, so
no tree can be fixed in advance: the late one might be near its top.

## How it was measured

`landfall run -n 64 --link RATE -- bench_collectives`: 16 MiB, the slowest rank's time over that of
one transfer in the same job, median of 3 to 7 rounds after a first one. All ranks shared one
32-core host with other work (load average 60 and far above), and the host also forwards every
packet. **It carried 64 links at 100 Mbit/s, and at 250 Mbit/s only in its quieter moments.** At
1 Gbit/s the figures show its processors and not the design. Nothing was measured across machines.

## Options

All grow their trees in the order in which receivers tell the root that they have posted. They
differ only in four constants of `relay_plan`: stripes, fan-out, first chunk and growth.

| Shape | Busiest link, in tiles | 100 Mbit/s | 250 Mbit/s | 1 Gbit/s |
|---|---|---|---|---|
| Chain | 1 | 1.14 | 1.46 | 5.7 |
| Binary tree | 2 | 2.22 | 2.42 | 4.6 |
| Two stripes, fan-out 3, equal chunks | 1.5 | 1.99 | 2.54, 2.78, 3.21 | 6.4 |
| **The same, growing chunks from 128 KiB** | 1.5 | **1.78, 1.80** | **1.77**, 2.05, 2.76 | 6.3 |
| Growing from 65 KiB | 1.5 | | 3.15, 3.23 | |
| Growing from 512 KiB | 1.5 | | 2.69 | |

Each figure is one job. With rank 1 posting four transfers late, the other receivers took 960 ms at
250 Mbit/s against 951 ms with nobody late (2.7 s against 2.4 s at 100 Mbit/s, on a busier host).

## What was learned

- **Equal chunks wasted the pipeline.** The first version took 2.8 where 1.5 plus filling was
  expected. Links serve the highest priority and then the fewest bytes left, and among equals
  nothing prefers the chunk that a whole subtree is waiting for. A priority for each chunk would
  trample on the caller's. Making each chunk 64 bytes longer than the last orders them at no cost.
- **Smaller chunks were worse,** against the guess that they would fill the pipeline sooner. Twice
  the messages on a host short of processors is the likely cause; it was not profiled.
- **The chain wins at 64 ranks on this host, and was still not chosen.** It pays for a chunk's
  transfer, grant and wake-up once for each receiver, where the trees are about a dozen deep at
  1,000. Links here have no delay, which flatters it: 63 hops of one and a half 2 ms round trips
  are 190 ms, against 13 ms for the tile at 10 Gbit/s. That is arithmetic. The one larger comparison
  (256 ranks, 8 MiB, 100 Mbit/s, one round) was short of processors: chain 3.1, stripes 3.5.
- **Two binary trees that fill every link** (1 tile each) were not built. They need all receivers
  known at once: grown one arrival at a time with no spare capacity, they turn into chains. The
  third child is that spare capacity.

The price of routing around late receivers is that the root talks to each of them.

## Failing everywhere

Passing errors along the tree stalls at a member that has not entered. So each operation posts a
receive from all members on a tag that nobody sends on: it costs no socket, and fails when any of
them is lost. Faults that only one member can see (a bad link, an early leaver, a different size)
revoke the channel, which also reaches members that enter later. That receive ignores members that
*leave*, and a parent completes only once its children have confirmed their release, so closing
straight after a barrier harms nobody.

Reductions always open on the same tree, whatever their size. If the size chose the tree, members
that disagree on it would wait for different neighbours for ever.

At 1,000 ranks on loopback, a barrier took 39 ms (about 200 ms with the host overloaded) and at most
24 sockets on a rank. One of four such jobs, on the overloaded host, failed its first barrier with
errors about ranks that had not been killed; their cause was not captured. A 16 MiB allreduce on 64
ranks takes 3.9 times one transfer at 250 Mbit/s: an inner rank of its binary tree moves three
copies each way. A ring would move two, in 126 steps; it was not built.

## Collectives after a restart

A replacement counts its barriers from zero, so on an old channel it and the survivors wait for
different ones. Three ways to make that an error were weighed, and only the last was built:

- The replacement revokes the job-wide channel. That misses other groups, and fails a job that had
  not used its collectives yet.
- Survivors compare generations when they post. That leaves the replacement waiting in a start-up
  barrier that no survivor enters again.
- Survivors revoke a channel when they learn that a member has restarted, from its first barrier or
  reduction until the `Collectives` is destroyed. The replacement hears of it with its first session.

## Small tiles on the store's relays

Moving multicast to [the store's relays](store.md) broke small tiles. One of under 512 KiB had one chunk, and a receiver left as soon as it
was whole, so the root sent every copy. An old reproducer of the links' load showed it.

Each change was tried on 12 ranks at 1 Gbit/s, with a tile of 384 KiB, as the median of nine rounds. The host had a load of about 100.

| Variant | ms | Most tiles that one rank sent |
|---|---|---|
| 0.3 | 20.6 | 1.5 |
| Before | 36.2 | 11 |
| A whole receiver stays to feed its neighbours | 23.3 | 5 |
| And four chunks | 19.1 | 3 |
| And a share of 1.5 tiles for each receiver | 18.0 | 3 |
| **And the same share for the root** | 19.8 | 1.5 |
| The same with eight chunks | 23.7 | 1.5 |
| The same with two | 22.6 | 2 |

The root's share gains no time for a lone multicast, but leaves its link free. Shares apply only up to eight chunks. That limit is reasoned, and
was not timed: beyond it, receivers could wait for a slow neighbour, or for a root that has used its share while a slow transfer is under way.

As shipped, on 64 ranks at 100 Mbit/s and the same busy host, in ms as the median of three rounds:

| KiB | 16 | 64 | 128 | 384 | 1,024 |
|---|---|---|---|---|---|
| 0.3 | 26 | 28 | 39 | 301 | 460 |
| Before | 85 | 336 | 671 | 2,008 | 366 |
| After | 83 | 83 | 111 | 156 | 392 |
| Most tiles sent, in the worst round | 3.5 | 5.2 | 1.6 | 3.0 | 1.5 |

Up to 128 KiB, 0.3 is still three times as fast there. Its trees were fixed in advance, while here each hop waits for the root's word.
