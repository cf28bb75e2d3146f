# Priorities and chunks of relayed blocks

## The problem

[hub-graphs.md](hub-graphs.md) left 64 MiB to 63 ranks at 1.63 transfers, and three of five fresh graphs under twice
the peer. *Quiet* figures below are from an idle virtual machine of 32 cores, in one or two runs each.

## An urgent get waited behind a prefetch

Each link's counters were read every 60 ms. On `late` all tiles had moved after 1.55 s, and the run took 2.37: the
tiles that were needed first had come last. A smaller job showed a tile of the highest priority arriving after 2.2 of 2.5 s.
Its first chunks had gone to whichever rank asked first, at that rank's low priority, and filled the owner's window.

| 8 ranks at 500 Mbit/s that need 32 tiles one by one, three seeds | Seconds |
|---|---|
| Each transfer has its receiver's priority | 4.01, 3.68, 3.42 |
| New transfers have the highest of the block's gets | 3.84, 3.29, 3.24 |
| **Those under way are raised too** | 3.54, 3.11, 3.02 |

The tile then came after 0.38 s. Sending the stuck chunks again would have needed nothing of the transport, but a
small tile could then leave the hub several times. So a posted receive's priority can now be raised, inside the library.

## Chunks

The guess that the window of 2 was to blame was half right. What matters is how many chunks pass before all relays are busy.

| Quiet: 64 MiB, over one transfer | 63 ranks at 250 Mbit/s | 15 at 1 Gbit/s |
|---|---|---|
| 64 chunks, a window of 2 | 1.56, 1.68 | 1.36, 1.36 |
| 64, and 3 | 1.51, 1.49 | 1.34, 1.30 |
| 256, and 2 | 1.34, 1.37 | 1.56, 1.45 |
| 256, and 3 | 1.33, 1.29 | 1.44, 1.41 |
| **128, and 3**, on a transport with deeper sockets | 1.33, 1.31 | 1.24, 1.20 |

A lone get of 32 MiB over a round trip of 10 ms at 1 Gbit/s took 520 to 633 ms, where a send takes about 340. Its window now
grows with each arrival: 386 to 489 ms. One of 4 MiB gained 5%. A swarm on a long path still has its small window.

## What did not help

| Quiet, in seconds, with seed 11 | `-8x4` | *three* | *steps* | *small* | *busy* | *late* | `-32` |
|---|---|---|---|---|---|---|---|
| Before the changes above | 1.48 | 1.43 | 1.50 | 1.28 | 2.06 | 1.95 | |
| A true chain, fed only at its head, with a window of 4 | 1.65 | 1.46 | 1.80 | 1.63 | 2.32 | 2.04 | |
| With one of 8 | 1.50 | 1.29 | 1.88 | 1.90 | 2.50 | 2.18 | |
| A window of 4, and of 8 at the owner | 1.58 | 1.39 | 1.46 | 1.21 | 2.00 | 2.18 | |
| Chunks of 2 MiB or more | 1.46 | 1.29 | 1.65 | 1.34 | 2.10 | 2.28 | |
| **After them**, with the deeper sockets | 1.40 | 1.24 | 1.49 | 1.26 | 2.02 | 1.84 | 3.62 |
| The transport's long window wherever both ends have rivals | 1.34 | 1.19 | 1.50 | 1.28 | 2.01 | 1.81 | 3.78 |
| That, with 128 KiB on the wire for each flow | 1.33 | 1.19 | 1.48 | 1.25 | 1.96 | 1.79 | 3.92 |
| The long window, with chunks of 1 MiB or more | 1.37 | 1.22 | 1.43 | 1.26 | 1.96 | 1.83 | 3.79 |
| The long window, with 5 chunks at a time | 1.34 | 1.19 | 1.39 | 1.35 | 1.89 | 1.78 | 3.75 |

On a crowded host the hub spent 3.3 CPU-seconds on 1.4 GB, so the long window looked like the cure. On a quiet one it
gains up to 4% on 8 ranks and loses as much on 32, and `transpose`, `tiled-cholesky` and `multifrontal` do not change. It was not kept.

## What is left

- On *steps* and *busy*, the hub rests for a quarter to a third of the time in which tiles move, while the last ranks
  catch up at a third of their links. A wider window throughout gained 6% there and lost it on *small*. Doubling it
  once the owner has sent every chunk, and letting an idle owner feed the ranks behind, stayed within the noise at 150 and 300 Mbit/s
  on a crowded host. Neither was timed at 10 Gbit/s.
- Blocks of equal priority share the links, where plain receives would finish in order.
