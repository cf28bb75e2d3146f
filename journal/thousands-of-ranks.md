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

## What to try

- Find out what the lost ranks were doing. They are few, each is lost by many, and they have low numbers: 334, 18 and 62 came first in those runs. The last two are parents in
  the gathering tree, which stay in `join` while they offer the roster to their children, for up to 5.5 s. In one run the mean rank left `join` after 3.4 s and the last after 7.7 s.
  A rank in `join` sends no heartbeats.
- Closing was the dearest phase at 4,096 ranks, with 51 ms of CPU for each, though in a run where some ranks had failed to start. Ranks that have left still become suspects, and each
  batch of those costs a census of all peers in `RevocationRelay`.
- `lf-health` calls `accept` on every tick, which makes and frees a socket even if nobody waits: 1% of the CPU time.
- A `Peer` takes 704 bytes, so 4,096 of them cost each rank 700 page faults.

A replacement's roll call is linear already: one call for each rank (`RollCall.CallsEachRankOfTheLargestJobOnce`). [Agents](agents.md) have an entry of their own.
