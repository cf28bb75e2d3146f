# Credit or pulling

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The question

A pulled block is announced, matched, granted and only then sent, so it crosses the path three
times and wakes a thread at each step. Heads hide that for a lone block, at the price of a second
way to move bytes. The alternative has one way: stream every block at once over block links, under
credit that counts bytes for a peer, and let the sender choose what goes next.

It had to close half of the gap to the best sleeping peer on chains and `link-out`, and half of the gap
to bare TCP in `bulk`, and lose nothing elsewhere. **It lost too much elsewhere, and pulling stays.**
The gain on `link-out` turned out to have nothing to do with credit: see
[counting-flows.md](counting-flows.md).

## Two prototypes

- *One flow.* An earlier throwaway program, not kept. Each lane has one thread and one connection
  each way, with credit on that connection and no shared lock. It cannot split a block.
- *Striped.* [patches/credit-prototype.patch](../patches/credit-prototype.patch). Envelopes and credit use the
  control link, any block link takes the next frame, and one lock holds the state.

Both are flattered. They connect before the clock starts, and have no repair, cancelling or leases.
The striped one is also told the rate, the round trip and the number of flows. It was run as first
written, with two settings of its width, where pulling has had a great deal of tuning.

## On one host

Virtual machines of 8 cores, with 4 ranks of 2 cores on links shaped to 10 Gbit/s (`tiles` and `bulk`:
2 ranks of 4). Each row ran on a machine of its own. Two alternating runs, in seconds unless stated.
Pulling is 78584e8.

| Case | Pulling | One flow | Striped | Sleeping UCX |
|---|---|---|---|---|
| Chain of 400 KB | 0.51, 0.44 | 0.45, 0.48 | 0.49, 0.49 | 0.40, 0.43 |
| Chain of 1 MB | 0.48, 0.57 | 0.61, 0.52 | 0.51, 0.50 | 0.51, 0.50 |
| Chain of 4 MB | 0.44, 0.43 | 0.45, 0.48 | 0.42, 0.49 | 0.43, 0.45 |
| `link-out` | 2.37, 2.32 | **1.68, 1.79** | **1.76, 1.80** | 2.86, 2.55 |
| `bulk 64k`, one mover, GB/s | 3.2, 2.9 | | 3.5, 2.9 | |
| `bulk 64k`, three | 4.5, 5.1 | **8.9, 8.1** | **7.4, 7.1** | |
| `bulk 256k`, three | 5.4, 5.5 | **8.6, 8.0** | **8.8, 8.6** | |
| `bulk 4m`, three | 8.1, 8.1 | 9.6, 8.4 | 9.1, 8.4 | |
| Seismic, 30,000 tasks | **1.06, 1.05** | 1.19, 1.24 | 1.19, 1.23 | |
| `incast` | **1.45, 1.33** | 1.50, 1.47 | 1.98, 1.81 | |
| `busy-sink` | 3.65, 3.61 | 3.48, 3.48 | 6.19, 5.64 | |
| `path` | **1.89, 1.87** | | 2.89, 3.11 | |
| `ranked-fan-out` | 0.33, 0.28 | | 0.29, 0.28 | |
| The same, flows capped | 0.42, 0.40 | | 0.36, 0.34 with 8 flows | |
| `tiles` beside busy workers, Gbit/s | **8.0, 8.3** | 5.6, 4.3 | 5.4, 5.1 | |

The striped `incast` and `busy-sink` serve two senders at once. With one they took 2.9 and 9.8 s.
Record p99 under tiles ranged from 0.4 to 5 ms for every system, so these machines could not rank it.

## On eight machines

8 cores each, with tunnelled links and round trips of about 3 ms. One run of each setting, and two
of pulling. Seconds:

| Case | Pulling | Striped, 4 flows | Striped, 8 flows |
|---|---|---|---|
| Seismic | 7.01, 7.51 | 7.75 | 6.62 |
| `ranked-fan-out` | 1.50, 1.52 | 1.55 | 1.47 |
| `incast` | 4.23, 3.56 | 2.65 | 3.86 |
| `transpose`, three rounds | 0.43, 0.37 | 0.29 | 0.47 |

Striping gives credit all of pulling's lead there, and no clear lead of its own.

## Why it lost

What follows is judged from the designs, and was not profiled.

- **Credit on the control link costs a hand-off.** It wakes the sender's progress thread, which wakes a
  mover. A grant arrives on the mover's own socket. With competing senders, credit comes in small
  pieces, so the striped design pays that all the time. The one-flow design does not, and is level on
  `incast`. But credit on a block link belongs to that link, which is most of what a grant is.
- **Heads already do what standing credit does.** That is why chains are level.
- **Seismic and busy workers** probably lost to what the prototypes lack and Landfall has: grouping,
  and placement. So those rows say that credit brings no gain there by itself, not that it must lose.

What credit really wins is `bulk` with small blocks on several threads. There the thread that reads
a block also matches it, and no message passes between two locks. That gap stays open.

A build would also have had to redo repair, slow pages and the budget for unasked bytes, which pulling
gets from one rule: nothing arrives that was not granted.

## Cutting the hand-offs instead

A chain of 1,000 blocks of 200 KB with `LANDFALL_EAGER_BYTES=0`, so that every block is pulled. Same
kind of machine, three runs:

| | Seconds |
|---|---|
| Before | 0.462, 0.556, 0.485 |
| The mover that read the block completes it | 0.434, 0.441, 0.448 |
| The confirmation stands for the last receipt | 0.442, 0.411, 0.456 |
| Both (**kept**) | 0.412, 0.413, 0.493 |

Neither showed in `bulk`, `shuffle` or a chain of 4 MB. A mover with more to move still wakes the
progress thread, so that the two work side by side.

**Page checks are not the cost.** Microseconds for a megabyte of cold memory in small pages:

| Chunk | Checksum alone | After one byte a page by `process_vm_writev` (**kept**) | After `MADV_POPULATE_READ` |
|---|---|---|---|
| 32 KiB | 39 | 76 | 118 |
| 64 KiB | 40 | 67 | 123 |
| 512 KiB | 37 | 44 | 103 |

`madvise` wins only in huge pages (31 against 42 at 512 KiB). Moving a megabyte takes about 700 us of
CPU at the two ends, of which `touch_pages` and its system call were 1 to 2% in a profile. With no check at all, `bulk 4m` moved
8.4 and 7.7 GB/s against 8.1, and `bulk 64k` 6.1 and 4.7 against 4.5 and 5.1.

**Nor is sleeping on the movers' lock.** Trying it 100 times first gave 2.7 to 2.9 GB/s in `bulk 64k`
against 2.9 to 3.0, and 4.6 to 5.6 at 1 MB against 4.6 to 6.3.
