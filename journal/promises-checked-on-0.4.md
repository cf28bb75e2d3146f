# The promises, checked on 0.4

This is a model-made check, by a model that did not write the code. Its clients and judges are largely those of
earlier model-made checks, and are not in the repository.

At 32f5997c, 173 of 173 jobs passed, with 5.05 million operations and 736 faults. Each ran once. No wrong answer
showed there or at any earlier commit.

## The promises

| Part | What the judges demand |
|---|---|
| Delivery | One completion for each operation, never inside its post. The right bytes, once. A send succeeds only after its receive has. What failed as `not_delivered` is never received. No buffer is touched after its completion, or beyond its message |
| Order | Send order on both ends of a tag. No message slips into another's receive after a cancel, a misfit or a loss |
| Failures | An error within 10 s of a crash, a long pause or a cut with no route. Nothing hangs. Short pauses, resets and damaged frames fail nothing. A lost peer stays lost until `readmit` |
| Incarnations | No receive from an old process once its replacement has joined. No generation is used twice |
| Full buffers | Early arrivals stay within their budget, and a posted receive completes even if that is 0 or clogged |
| Detours | A dead link or card fails nothing while another route exists: one way, both ways, or for large packets only |
| The store | A get has the bytes of a block that was published, not withdrawn before the get, and not from a replaced owner. Pinned bytes do not change. The cache keeps its cap. No release comes before its withdrawal |
| Collectives | Right sums, combined in rank order, with the same bits on all members. Whole multicasts. No barrier ends early |
| Views | All members see the same list and commit, and a view's operations end before the next begins |
| Checkpoints | A restore is one whole save, no older than the last confirmed. One in a folder is never lost, and one in memory only with two hosts |
| `landfall replay` | The digest is that of a run on one rank |

## The method

Each host is a network namespace on one bridge, and each rank a real process. Three to eight jobs shared four cores.
Clients record their operations on the host's clock, in files that outlive a kill, and a judge reads them afterwards.

Messages have 0 bytes to over 200 MB, in memory from `malloc`, a `BlockPool` or guarded mappings. They are posted from
several threads and from callbacks, in C and C++, to uneven peers, with any-source receives, cancels, subscriptions and offers.

Ranks are killed, paused and restarted, also while they join. Links and cards are cut, slowed, reset and made to damage
data. A lost host loses its processes, their checkpoints' copies and its link for good. The keeper is killed, paused and
cut off, and also comes back with no log. The checkpoints' disk fills.

## Counts at 32f5997c

| Client | Jobs, all passed | Operations | Faults |
|---|---|---|---|
| Mixed messages | 66 | 2,009,918 | 167 |
| The same, on a library patched to bundle without load | 10 | 928,232 | 17 |
| Rounds in lock step, whose tasks post and then block, on up to 32 workers | 8 | 364,874 | 12 |
| Messages and collectives without views, with `readmit` and drains | 5 | 700,192 records | 15 |
| The store, with reused keys | 8 | 91,740 | 89 |
| Views and checkpoints, in C and C++: 1,694 saves and 52 restores | 17 | 247,204 | 184 |
| Many collectives at once, from coroutines and C | 53 | 711,487 | 208 |
| `landfall replay`: 4 recoveries | 6 | | 44 |

Beyond those faults, the clients flipped 1,217 bits and reset 2,915 connections at their own sockets. Four jobs lost
a checkpoint in memory and said so. Each time, ranks on two hosts had gone since it was last safe.

One later change to the library rewrote a conditional expression as an `if`. Six jobs aimed at that code and six more replays passed at e1600678.

## Planted faults

The judges caught 61 of 61: 56 edits of a sound record, and five runs with a wrong payload, a late write, a wrong term of a sum,
a cut with no detour and a changed graph. At first they missed one. A wrong restored part was hidden if another rank had
restored that part rightly, and I mended the judge.

## Finds

Before the last check, 507 jobs ran on eight commits from 0e9f36c on and on two trial merges, 32 of them under AddressSanitizer. Thirteen failed.

| Find | Outcome |
|---|---|
| From 20db48b, `landfall run --restart` took a rank that closed its node and then failed for a lost host. The job shrank, or used up a spare | Fixed by 278b6d2, with a test |
| With 32 or 40 sockets on each of 12 ranks, relays have no room, and dead links lose healthy peers. With 64 they do not. The promise named no such condition | Not fixed. The promises now state the limit |

| Failed jobs | Why | What I changed afterwards |
|---|---|---|
| 2 | The second find | 64 sockets |
| 2 | The faults killed every rank, which ends a job by design. One of these showed the first find | Longer gaps between faults |
| 3 | My new client let an any-source receive meet the next round's message | The client |
| 2 | The judge refused a collective's `peer_lost` that another member had found, which the manual allows | The judge |
| 3 | Matched messages and multicasts waited 11 to 18 s and then succeeded, beside five to seven other jobs. Some were a rank's sends to itself. Each job passed alone, so I take it for want of CPU, but did not trace it | At most five ranks and three jobs at once for that client |
| 1 | A replay was still advancing at its time limit, beside seven other jobs. It passed alone | Three jobs at once |

So the last check was lighter in those respects than the first runs were.

## The second reading of tests

I read the tests of 7d6dede, and each test that changed or went after 0e9f36c. Every new one asserts something, though for the new
fuzzers and the express lane's unit tests I only searched for checks. Four had become weaker.

| Test | How | Outcome |
|---|---|---|
| `Chaos.ViewsGoOnThroughFaults` | Two commits took 2 rounds of work in place of 32 | Restored, and a commit must follow each fault |
| The seeded schedules | No head could pass 256 KiB | Restored |
| `Chunking.CoversEachByteOnceInEqualParts` | It left out a multicast's new cut | Restored |
| `StarPu.AnIdleWorkerSeldomYieldsToABusyThread` | It no longer called the idle hook | It does again. It allows 31 early yields, since the rule itself changed |

Three more were eased for reasons that I accept. The hosts fuzzer skips names that a table refuses. One scenario waits 12 s in place of 5
for the frame that it needs before its fault. And with dead links, `chaos views` lets the keeper retire either end of a victim's link, but not both.

## Not covered

- More than 24 ranks, more than one machine, real ssh or Slurm, and runs of over a few minutes.
- Ranks with more than four cores. Workers beyond that only took turns.
- The 1 ms within which a message is read, the time that a detour takes, and resident memory.
- The adapters for oneTBB, OpenMP and StarPU, and StarPU-MPI.
- A loss of power under a checkpoint folder, and a job folder that comes back as an old copy.
- Whether the keeper retires the fewest ranks.
- Sanitizers at the last commit, and ThreadSanitizer at any.
