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

## The graph runner

`Dataflow` stays sequential, since the simulation must make the same choices. So its lock is taken less, and is not waited for.

- A batch of callbacks reports its events together, 32 at most.
- A worker that does not get the lock in a few microseconds leaves its events for the holder (`CombiningMutex`).
- The holder chooses a few short tasks ahead (`NextTasks`), which workers take without the lock. On small ranks, and for
  long tasks, it chooses none, and priorities hold exactly.
- One thread wakes at most 16 workers, and compares at most 16 sleepers for each.

It reserves no cores by default any more, since [two reserved cores cap tiles](fat-rank.md) at 11 Gbit/s.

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
