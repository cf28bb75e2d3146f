# Thousands of ranks on one host

## The problem

`landfall bench start` should take 10 s for 4,096 ranks on 32 cores. It does not. Each rank posts a receive from every other, so the work is quadratic.

## What was measured

On 28 cores of a busy host, once each: 1,500 ranks took 9.9 s and 143 CPU-seconds under `perf`. 2,048 ranks lost each other after 14 s.
At that rate 4,096 would need about 1,000 CPU-seconds, and 10 s on 32 cores are 320.

| Thread | Share at 1,500 ranks | Largest parts |
|---|---|---|
| `lf-health` | 47% | Reading and writing heartbeats, which have an age for every rank, and `note_running`: 10% together. Most of the rest is the kernel |
| `lf-control` | 33% | The review of every awaited peer on each tick (`has_operations_with`, `is_awaited`, `review`): 6% |
| The main thread | 16% | Starting, joining and posting |

So joining is not the limit, and no single function is. Nothing was changed for this.

## What to try

- The cost of heartbeats is the number of ranks squared, for each period that the job lasts, so a slow start feeds itself. One process for each host could
  vouch for its host's ranks.
- The review could visit only the peers that have a link or a deadline.
- `landfall run --hosts` still has one ssh for each rank, and `landfall status` calls every rank. An agent for each host needs the `landfall` command there, which
  hosts need not have today. With one rank on each of 512 hosts it would gain nothing, so it was left.

A replacement's roll call is linear already: one call for each rank (`RollCall.CallsEachRankOfTheLargestJobOnce`).
