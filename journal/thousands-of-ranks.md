# Thousands of ranks on one host

## The problem

`landfall bench start` should take 10 s for 4,096 ranks on 32 cores. It failed. Each rank posts a receive from every other, so the work is quadratic.

## The first profile

On 28 cores of a busy host, once each: 1,500 ranks took 9.9 s and 143 CPU-seconds under `perf`. 2,048 ranks lost each other after 14 s.
At that rate 4,096 would need about 1,000 CPU-seconds, and 10 s on 32 cores are 320.

| Thread | Share at 1,500 ranks | Largest parts |
|---|---|---|
| `lf-health` | 47% | Reading and writing heartbeats, which have an age for every rank, and `note_running`: 10% together. Most of the rest is the kernel |
| `lf-control` | 33% | The review of every awaited peer on each tick (`has_operations_with`, `is_awaited`, `review`): 6% |
| The main thread | 16% | Starting, joining and posting |

So joining is not the limit, and no single function is.

## What was changed

Shares are of all samples while 2,048 ranks started on a busy host. No change was timed alone.

| Cost | Share | Change |
|---|---|---|
| Reading and writing heartbeats | 4.6% | Proofs are 16-bit ages, merged eight at a time |
| Three passes over all ranks on each tick of `lf-health` | 3.2% | One pass over those ages, and then only the ranks whose proofs are old |
| The engine's review of every peer on each tick | 4.4% | A sixteenth of the idle ones, and all that are suspected or in use |
| Each departure searched the list of all earlier ones, which is cubic for the job | 0.3% | A flag. Departures also reach the engine in batches, and are passed on less often |
| 16 neighbours above 2,048 ranks, and faster beats below | | 8 neighbours, of which six are pseudo-random above 1,024 ranks |
| Eleven threads for each rank | | Seven on a packed host |

The neighbours were chosen with a model of heartbeats at random phases, 0.4 s apart. Each cell has the mean and the longest way of a proof, in seconds, from 12 ranks.

| Ranks | Fixed distances | 4 pseudo-random | 6 | 8 |
|---|---|---|---|---|
| 512 | 0.41, 0.92 (8 neighbours) | 0.74, 1.32 | 0.47, 0.93 | 0.34, 0.66 |
| 4,096 | 0.25, 0.48 (16) | 1.11, 1.77 | 0.69, 1.17 | 0.47, 0.80 |

One process that vouches for its host was rejected. It would need a socket for each rank there, and its pause would make suspects of them all.

## Figures

512 ranks on 4 cores of a busy host, which is as dense as 4,096 on 32. The later build also has the other changes of those hours.

| | Before | After |
|---|---|---|
| `bench start`, three times each in turn: seconds | 9.7, 12.4, 10.6 | 7.7, 5.3, 7.3 |
| Its CPU-seconds | 37, 47, 40 | 28, 19, 27 |
| An idle rank's CPU time, ms a second, once | 5.1 | 4.1 |

So an idle rank of the user's job gains little. Its cost is 50 wake-ups a second on cold caches, and not their arithmetic.

The wrong guess was that CPU time is what fails 4,096 ranks. On a quiet host they failed with "cannot start the progress threads": `kernel.pid_max` is 32,768 on 32 cores.

**With seven threads each they start, but the aim is still missed.** On a quiet host of 32 cores, all three runs of 5b34717 lost a healthy rank. They ended after 12 to 19 s
and 334 to 542 CPU-seconds. Before the threads were cut, 2,048 ranks took 5.5 s on such a host, once, and 1,000 took 1.5 s.

## Why they are lost

Each rank logged when it had the roster, left `join` and started its heartbeats, and the CPU time that it had used. A saturated core gives each of its 128 ranks
8 ms a second. So a parent that needs 27 ms to hand out the roster, and 7 more to build its node, is silent for many seconds while the first ranks already wait for it.
These are single runs on 32 otherwise quiet cores. Times are seconds from the first roster, for the median rank and the last.

| 4,096 ranks, with only the 64 ranks before a suspect calling it | Has the roster | Sends heartbeats | Outcome |
|---|---|---|---|
| Alone | 1.4, 9.3 | 2.9, 13.5 | Lost ranks, after 384 CPU-seconds |
| With each rank staying in `join` for 1.5 s more | 0.4, 0.7 | 3.1, 9.0 | The same, after 393. The rank that most lost had been running since 1.8 s |

So the slow parents were a cause, but not the only one. With them out of the way, the host is still too busy to carry every proof in time.
Neither change was kept. The same happens to smaller jobs on 2 cores:

| Trial | 400 ranks, s | 460 ranks: runs that finished | 512 ranks, once |
|---|---|---|---|
| As it is | 15.2, 15.0 | 0 of 3 | Lost ranks |
| Only the 32 ranks before a suspect call it | | 1 of 3 | |
| Only its neighbours and the search do | 12.7, 11.4 | 2 of 3 | Lost ranks |
| No calls at all but to neighbours | | | 21.9 s |
| A gap of 0.15 or 0.25 s between turns counts as a pause | | | Lost ranks with both |
| `LANDFALL_PEER_TIMEOUT=30s` | | | 19.9 s |

Calls to suspects are a fifth of the load, but without them a rank could be lost through its relays alone. 10 s on 32 cores allow each rank 78 ms of CPU time, and the failed
runs had used 95. So the aim needs a cheaper rank, and no reordering of the start will meet it. A job with a host for each rank has none of this.
`HeavyCrowdedCore.LosesNobodyAsRanksStartAndAwaitEachOther` shows the loss on one core.

## What to try

- Slower ticks and heartbeats on a packed host. Errors would then come later than promised.
- Closing was the dearest phase at 4,096 ranks, with 51 ms of CPU for each, though in a run where some ranks had failed to start. Ranks that have left still become suspects, and each
  batch of those costs a census of all peers in `RevocationRelay`.
- `lf-health` calls `accept` on every tick, which makes and frees a socket even if nobody waits: 1% of the CPU time.
- A `Peer` takes 704 bytes, so 4,096 of them cost each rank 700 page faults.

A replacement's roll call is linear already: one call for each rank (`RollCall.CallsEachRankOfTheLargestJobOnce`). [Agents](agents.md) have an entry of their own.
