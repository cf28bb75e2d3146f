# Urgent records, and fair service

## Where an urgent record waited

The gate's `urgent-record` row has four saturated ranks of one core, each with 50,000 transfers in flight. A record of
top priority took 62 ms at p99. The guess was that it waited behind posts. Stamps in two runs on a busy host, in ms:

| From, to | p50 | p99 |
|---|---|---|
| The post, to the engine | 0.8, 0.7 | 3.4, 4.4 |
| The engine, to the write | 2.9, 3.9 | 60, 130 |
| The write, to the peer's engine | **50, 25** | **185, 205** |

So it waited in the sockets, behind up to 4,096 records that its receiver had no CPU for. In 18 to 43% of cases it first waited for
that window to open.

## Options

| Option | Verdict |
|---|---|
| Let urgent posts pass the mailbox | Not built. It is the smallest of the three waits, and order on a tag would need a search of the mailbox |
| A connection of their own | Not built. A tag's order would have to hold across two connections |
| A small receive buffer | Not built. The queue moves to the sender's socket, and a long path needs a large one |
| Shrink the window once an urgent record has been seen | Not built. The first 50 ms of urgent records would still wait |
| **A window that follows the time in which a ping is answered** | Kept, with 16 more places for a higher priority |

| Least window, on the same busy host | p50, ms | p99 |
|---|---|---|
| Before | 31, 38 | 96, 99 |
| **64** | 2.1, 2.1 | 10.9, 13.6 |
| 32 | 1.9 | 9.7 |
| 16 | 1.6 | 8.6 |

Smaller windows gain little, and 64 records fill one write. With and without it, in a quiet round on 32 cores, `rate 1k`
made 556,000 and 485,000 records a second, and `seismic-8x4` took 2.34 and 2.37 s.

What is left is the rank's one core, which the control thread shares with a worker and a mover.

## The pause for grouping

A send of priority `INT32_MAX` ends its own node's pause. Its gain is unmeasured, since no benchmark sends one under a backlog.
A rule that compares a send with recent ones was rejected: a graph gives every send another priority, and would end half of its
pauses. The receiver's pause stays, as it cannot know what it has not read.

## Unfair service

A slow server with a receive from any source took the oldest arrival. So a sender's part of the service was its part
of the early budget, and a refused sender that was resumed took 8 MiB of that at once.

Each tag now lines up only the first arrival of each sender, and refused senders divide the room that resumes them.
With both, each of 15 senders gets 0.99 to 1.00 of an even share in all four cases of the scenario
`field/any_source_is_fair`. The two were not timed apart.
