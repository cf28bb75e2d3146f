# Tiles and blocks on a fat rank

## The problem

`fat --case tiles` had 154,000 records a second beside only 20 of the 25 Gbit/s offered, and had never been profiled. Figures are from quiet
virtual machines of 32 EPYC cores (Zen 3) with Linux 6.18. [The switches and scripts](patches/tile-order-trials.patch) are kept.

## What the threads showed

| Rank 0, cores: running, and waiting for a core | Control | Shards | Movers | Idle | Thousands of records | Tiles, Gbit/s |
|---|---|---|---|---|---|---|
| 00bbf9f0 | 0.44, 0.07 | 1.1, 0.8 | 2.5, 1.0 | 3.5 | 150 | 20 |
| Now, in a slow run | 0.12, 0.08 | 1.7, 1.1 | 2.5, 1.5 | 1.3 | 158 | 21.5 |

I had expected the movers' cost. There were two other causes.

- **The engine kept merging.** A recall waits for every shard, and one that has lost its core to a mover takes milliseconds. The balancer took that for the control
  thread's own work, merged the engine, and rested for up to 3.2 s with one thread at 100%. It now merges only after four such spans in a row, and only if
  all threads together do under 1.25 threads' work. The first half alone took `blocks` from 20 to 26 thousand, and still left three merges in two seconds of `tiles`.
- **Four movers beside busy workers are not four cores.** They were running or waiting for up to 88% of the time. And a stream's mover came from its peer's rank, so that
  eight busy streams used five movers of eight.

## Each change by itself

A balanced design of 24 runs, after the first half of the balancer's change. A cell is what the switch adds, in per cent.

| Switch | Tiles' rate | Records | Cores outside tasks | |
|---|---|---|---|---|
| Standard error | 5.4 | 1.6 | 2.8 | |
| Eight movers in place of four | **+11** | -1 | +5 | Kept: a third of the cores |
| Peers are dealt to movers in turn | **+15** | 0 | +3 | Kept |
| A sender with a backlog has the long window too | **+9** | -1 | +6 | Kept |
| Its receivers ask for long chunks | -1 | 0 | -1 | |
| A wire limit of 0.5 ms under a backlog | +4 | 0 | +1 | |
| A window of 8 ms in place of 4 | +5 | +2 | -3 | |
| Movers are not kept apart; they do not prompt the control thread | -8; -4 | -1; 0 | -4; -1 | |
| No trials of flows | -32 | +8 | -13 | One mover cannot carry a peer's tiles |
| Only its own mover writes a busy stream's grants | +8 | -2 | +2 | Not kept: level in later runs, here and in `bulk` |

More movers are started only where a host has no more ranks than the rank has cores, so that a large test on one host starts as quickly as before.

## The result

| Three alternating runs | Thousands of records a second | Tiles, Gbit/s | Cores outside tasks | Record p99, ms |
|---|---|---|---|---|
| 00bbf9f0 | 120, 121, 122 | 18.9 | 5.5 | 187 |
| Now | 155, 170, 170 | 25 | 6.4 | 79 |
| Another host: now | 160, 161, 164 | 25 | 6.5 | 103 |
| There, with workers that take the shards' turns | 158, 160, 171 | 25 | 6.3 | 60 |
| There, UCX on 8 lanes | 152, 156, 157 | 24.7 | 6.6 | 176 |
| There, the floor, once | 197 | 25 | 4.8 | |

The tiles keep their rate, and Landfall is just ahead of the best peer. **The target of 195 is missed,** with 0.9 of the peer's loss. These runs dealt each
direction's peers among half of the movers, and the design above among all, as the code does.

## How near the limit

On this host bare TCP with checksums spends about 3.0 cores on the tiles, which is 1.2 for 10 Gbit/s each way, and Landfall's movers 2.6 to 3.1. So **tiles cost what the
floor's do, and 0.75 cores cannot be had here by any system that copies.** Of the movers' samples, 30% are the kernel's two copies, 14% checksums, 18% waking and
switching threads, and 9% their lock's system calls.

The floor spends 4.8 cores outside tasks and Landfall 6.3, so by subtraction a record costs about 20 us here, and 9 on the floor. That is 16 of the 37 thousand that are missing. Most of the rest is 1.3 idle
cores, while shards wait for 1.1: the kernel leaves them behind a worker or a mover. And while the engine is split, each recall has the control thread run every slice's posts by itself.

## `blocks`

Its circulation was not at fault: with four times as many blocks under way the floor kept the workers 69% busy, against 79%. The case needs 51 Gbit/s each way, which costs bare TCP five
cores. Even with no network the workers are only 95% busy. So it measures bandwidth, and cannot judge a target of 1.05. `blocks-1-in-8` needs 8 Gbit/s.

| Workers busy, % | 00bbf9f0 | Now | UCX on 4 lanes | Bare TCP |
|---|---|---|---|---|
| `blocks`, and its Gbit/s | 69, 73, 74; 21 | 71, 72, 75; 27 | | 79; 40 (another host) |
| `blocks-1-in-8` | | 87, 87 | 87, 88 | 90, 91 |

The lighter case takes 1.15 times its work and the floor 1.11, so **1.05 is missed, and is beyond bare TCP too.**

## `bulk`

A run of chunks was limited to 512 KiB with its headers, so two blocks of 256 KiB never shared a system call or a turn at the lock. Counting only the payload gained 15% (error 2) at `256k`,
with 15% less CPU, and 4% (error 3) at `64k`. Blocks of 257 to 511 KiB still move one at a time.

| GB/s | `64k` | `256k` | `1m` | `4m` | `64m` |
|---|---|---|---|---|---|
| Before | 7.2, 7.5 | 6.8 to 7.1 | 8.8, 9.0 | 9.0 to 10.6 | 10.1, 12.0 |
| Plain TCP with checksums | 8.4 | 8.2 | 7.3 | 8.9 | 8.6 |
| Spinning for the lock, as a bound | 7.6 | 8.3, 9.3 | 9.2 | 10.8 | 9.6 |
| Second host: before | 6.3 to 6.8 | 6.4 to 6.7 | | 7.8 to 8.4 | |
| Second host: now | 6.3 to 7.0 | 6.6 to 7.3 | | 7.5 to 9.2 | |
| Third host: before, and now | | | | 9.1 to 9.3, 9.3 to 10.0 | |

So from 1 MiB the target of 0.95 is met. `64k` has 0.87, and `256k` had 0.84 and has 10 to 15% more. The lock is held for a fifth of the time, and one attempt in eight finds it taken. A profile of the holds shows
no hot spot, only cache misses all over the window's and the streams' state. A lock for each stream, with the window behind atomics, is what remains to try.
