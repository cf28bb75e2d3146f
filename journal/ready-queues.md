# Ready queues for many cores

## The problem

With no network, `ThreadPool` kept 24 workers 65% busy at 150 us and 11% at 50 us ([the fat rank](fat-rank.md)). Workers
took jobs from a ring of 256 without the lock. When it ran out, all of them came to the mutex and slept, while one turned
round a stack of thousands of jobs, at a cache miss each. They then woke one after another. The adapters took a mutex for
every job, and the graph runner five times for each task.

## The pool

| Design | Verdict |
|---|---|
| A library's queue, such as moodycamel's or oneTBB's | Not built. Their pushes allocate, and ours cannot fail. The first keeps no order between pushers |
| A queue for each worker, with stealing, or several lanes | Not built. A task that waits for an earlier job cannot hang the pool today, since that job has started. With a looser order it could |
| Pushers write into a ring | Not built. One that is stopped between claiming a place and filling it holds up all later jobs |
| **Pushers keep their stack, and a worker refills the ring before it is empty** | Chosen: `JobLine` |

- A take is two atomic additions on one line. Unlike a compare-and-swap, it never has to try again.
- One worker at a time refills, when half of what was last shown is gone. A worker that finds it busy goes on, or sleeps
  as an idle one. Nobody waits on a lock.
- Each idle worker has its own futex, and the first is woken, so a chain stays on one core. The old shared semaphore let
  another worker take the wake-up of one that had lost its core on the way to sleep. `FUTEX_WAKE` tells whether it woke
  anybody, which keeps that.
- Each woken worker wakes up to two more, in place of one.

oneTBB's and OpenMP's queues use the same line. An OpenMP runner also took its region's lock around each job, and now does
so only after `finish`.

Three alternating runs on 32 EPYC cores, with 24 workers: the median and the range. The pool's "before" is from a series in
which the host took much of the machine's time, and the new pool was 92 to 95% and 80 to 86% busy in its first two rows.

| Workers busy, % | Before | After |
|---|---|---|
| `fat --floor shared-memory`, 150 us | 61 (35 to 73) | 95.8 (95.7 to 96.0) |
| The same, 50 us | 9 (8 to 10) | 90.4 (89.0 to 91.7) |
| `landfall-bench-queues pool`, four pushing threads, 150 us | 61 (45 to 81) | 96 (95 to 97) |
| The same, 50 us | 34 (32 to 38) | 93 (92 to 94) |
| `onetbb`, 150 us and 50 us | 88 (87 to 88), 75 (74 to 76) | 95 (95 to 96), 92 (91 to 93) |
| `openmp`, 150 us and 50 us | 89 (88 to 90), 74 (72 to 74) | 96 (96 to 97), 93 (93 to 94) |

- A batch starts all of 24 idle workers in 0.27 ms, where it took 6.5 to 7.7. One job starts in 6 us, where it took 10.
- `rate` and `lsqr-small` were level, within that noisy series' wide ranges.
- **The limit is now about 5 million jobs a second,** or 200 ns of serial time for each, in all three queues. The adapters had 1.3.
  192 cores need 4 million at 150 us, so that is near. The refill's cache miss for each job is my guess, and there is no profile.
- **Jobs that do nothing got slower** where workers push them: 5 million a second against 6 to 9 with 24 workers, and 4.5 to 12
  against 6 to 13 with two. The old pool probably ran them on few cores, with the other workers asleep on its mutex.

## The graph runner

`Dataflow` stays sequential, since the simulation must make the same choices. So its lock is taken less, and is not waited for.

- A batch of callbacks reports its events together, 32 at most.
- A worker that does not get the lock in a few microseconds leaves its events for the holder (`CombiningMutex`).
- The holder chooses a few short tasks ahead (`NextTasks`), which workers take without the lock. On small ranks, and for
  long tasks, it chooses none, and priorities hold exactly.
- One thread wakes at most 16 workers, and compares at most 16 sleepers for each.

**This saved CPU at 50 us, and no time yet.** I had guessed that the lock was a limit at 150 us, and it was not. These are times over
the bound, in three alternating runs with no reserved core, of the four changes together. Every digest was the same.
`bursts` was kept out of the tuning.

| Case | Before | After |
|---|---|---|
| `star-fat` over shared memory | 1.21 (1.21 to 1.23) | 1.21 (1.20 to 1.21) |
| `star-50us-fat` over shared memory | 2.82 (2.78 to 2.89) | 2.79 (2.73 to 2.86) |
| Its workers' overhead, CPU-seconds | 38 (36 to 39) | 24 (23 to 24) |
| `loom-fat` over shared memory, and on Landfall | 1.10, 1.14 | 1.10, 1.13 |
| `bursts-fat` over shared memory | 1.17 (1.16 to 1.18) | 1.18 (1.17 to 1.19) |
| `star-fat` on Landfall, with one control thread | 3.05 (2.94 to 3.07) | 3.05 (2.83 to 3.09) |
| `seismic-8x4`, `cg-8x4`, `cg-2x16` | 1.25, 1.93, 1.87 | 1.24, 1.95, 1.85 |
| `record-chain` | 5.1 (4.8 to 5.6) | 5.2 (4.9 to 5.7) |

Over shared memory at 150 us, the idle time is about what the neighbours account for, so the hub's workers are full. The rest is
then their own copies, posts and wake-ups of neighbours. At 50 us the limit may be the busiest neighbour's one worker, the
floor's matching or the lock's holder. A graph on one rank would tell, and was run only on a host too crowded to show anything.

The runner reserves no cores by default any more, since [two reserved cores cap tiles](fat-rank.md) at 11 Gbit/s. `loom-fat`, which has
tiles, takes 1.14 with none and 1.16 with two. But `star-fat` took 2.3 with two, and [solvers gained from them](reserved-cores.md) too.

## A program's own queue

`WatchedQueue` must know on which threads jobs run, and when they have returned. Marking only a batch's first and last job
would be free, but on a strand that changes threads, `block_on` in a job between them would hang. So each job is still
wrapped. A thread now marks itself in a line of its own, which leaves one allocation for a batch and one atomic for a job.
CPU nanoseconds for a job that runs inside `push`, in three runs on a crowded host:

| | One thread, batches of 1 | Of 32 | Four threads, batches of 1 | Of 32 |
|---|---|---|---|---|
| Before | 78 to 84 | 20 to 22 | 109 to 698 | 22 to 146 |
| With a `shared_ptr` beside the count of batches | 57 to 64 | 13 to 14 | 1,234 to 1,415 | 19 to 34 |
| With that count as the only one | 46 to 51 | 14 | 56 to 483 | 14 to 21 |

## The last idle worker leads

A cooperating worker that went idle left the lead with the earlier sleeper, so two workers took turns on a chain. It now
takes the lead, unless the leader is awake. `record-chain` with 4,000 hops on two cooperating ranks of two cores, on a
shared host, took 0.235, 0.215 and 0.218 s against 0.346, 0.238 and 0.240.
