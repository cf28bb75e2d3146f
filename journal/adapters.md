# Handing completions to other people's schedulers

`ReadyQueue::push` runs on the network thread, which must not wait for a lock that a pre-empted
worker holds. Every way into oneTBB, libgomp and StarPU takes such a lock. This entry is about where
each adapter takes it, and what that costs.

Versions: oneTBB 2021.8, libgomp 12.2, StarPU 1.3.10. The host had 32 cores and was shared with
builds and tests, at times with over 1,000 runnable threads. Read the timings as rough.

## oneTBB: a relay thread by default

The first guess was that `task_arena::enqueue` never blocks, so `push` could call it. But waking an
idle arena changes its demand for workers, under a lock. A throwaway probe pushed one job at a time
to three workers on 4 cores, and counted the pushes in which the caller slept. In the loaded rows
the workers were lowered, beside threads that compute in 3 ms bursts.

| | `enqueue` in `push` | Through a relay | Bundled pool |
|---|---|---|---|
| Idle, a push every 0.5 ms: median to the callback | 64 us | 95 us | 72 us |
| Idle, every 2 ms | 132 us | 223 us | 137 us |
| 3 busy threads, 25,000 pushes: those that slept | 5, the worst for 3.1 ms | 0 | 0 |
| 4 busy threads, 25,000 pushes: those that slept | 15, the worst for 3.2 ms | 0 | 0 |
| 4 busy threads, every 0.5 ms: p99 of `push` itself | 40 us | 1,431 us | 35 us |

So the stall is real but rare. It lasts as long as the worker stays off its core, and beside threads
that never pause, callbacks on lowered workers waited 330 ms at p99. The relay removes that case. It
costs a wake-up, and the last row shows a price that was not foreseen: with no core free, the caller
can lose its core while it wakes the relay, without ever sleeping.

Neither wins everywhere, so both are there. The default is the relay, whose delays are bounded by
the kernel's time slices and not by a worker's starvation. Either way only one task is on its way at
a time, and it collects all that has been pushed when it starts. The collected jobs then run as a
chain of tasks, each spawning the rest before it runs its own, so a slow callback holds up no other.

## OpenMP: two faults in libgomp

A probe without Landfall fulfilled events from a thread outside the team. Each cell is 5 runs.

| Program | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| 1,000 detached tasks, each with a dependent one: runs in which a dependent task **ran before its event** | 5 | 3 | 1 |
| The same, with `taskwait` after every 32 tasks a thread | 0 | 0 | 0 |
| 2 detached tasks left to the closing barrier: runs that **hung** | 5 | 5 | 5 |
| The same, with `taskwait` first | 0 | 0 | 0 |

A warning in the manual is too little against a wrong answer, so `fulfil_when_done` takes a token that
only the throttle can make.

The limit of 64 live tasks a thread (`GOMP_task` in `libgomp/task.c`) was expected to cause a
deadlock. It gives a wrong answer instead. `Throttle` does what rows 2 and 4 do. A sliding window
would idle less, but its creator would have to wait without running tasks, which deadlocks a team
of one.

The throttle counts only the tasks that it is told of. The fault itself is in
`gomp_task_maybe_wait_for_dependencies`, where the creating thread runs a queued task and frees it
without looking for its event. So a detached task that finds itself on its creator's thread, outside
the throttle's `taskwait`, waits there for its operation. A team of one is left out: its `taskwait`
would run a receive's task before the send's that the peer waits for. [openmp-team-of-one.md](openmp-team-of-one.md)
tells how that gap was closed later.

Posting each receive inside its detached task would put receives under that limit too. `Transfer`
lets the operation and the event come in either order, so 50,000 receives are pending while a few
dozen tasks exist.

## StarPU: acquire, transfer, release

`starpu_data_acquire_cb` orders a transfer with the tasks around it, does not block, and may be
called from callbacks, as its header documents. Releasing submits tasks, under the scheduler's
locks. So here, as for `omp_fulfill_event`, the node gets a pool of one thread and needs no new
queue. StarPU cannot fail a task, so a failure that has no callback ends the process.

Handles become ready in any order, so two that shared a tag could swap their blocks. The manual first
asked for different tags. Now each peer and tag has a queue, which posts in the order of submission.

## What the adapters cost

`adapters/timing/compare` runs the benchmarks' own `notice` and `rate` with one worker and 4 cores a
rank, alternately. Under OpenMP each operation pays for a detached and a dependent task. Under
StarPU it pays for a new handle, its acquisition and a task. Each cell has two series at commit
24537be, each the median of 5 runs.

| | Pool | oneTBB | oneTBB, no relay | OpenMP | StarPU |
|---|---|---|---|---|---|
| `notice`, p99 to the ready queue, us | 150, 561 | 106, 709 | 87, 371 | 129, 706 | 150, 319 |
| `notice`, median to the callback, us | 89, 90 | 124, 114 | 71, 95 | 79, 83 | 105, 107 |
| `rate`, 1,000 in flight, thousands/s | 518, 703 | 515, 569 | 575, 550 | 370, 373 | 48, 61 |
| `rate`, 50,000 in flight, thousands/s | 388, 262 | 414, 408 | 456, 413 | 354, 333 | 53, 53 |
| `rate`, 1,000 in flight, CPU-us a message | 4.6, 3.5 | 7.4, 6.6 | 6.5, 6.5 | 11.7, 11.6 | 73, 65 |
| The runtime alone, CPU-us an operation | | 0.08 | 0.08 | 0.15 | 21 |

The target was at most 10% over the pool. The pool itself varied by more than that, so small
differences are not settled, and the p99 row is noise. These are clear:

- **oneTBB** without the relay is level with the pool on `notice`; the relay adds 25 to 35 us before
  the callback. Its rate is level or ahead at 50,000 in flight, and between level and 22% behind at
  1,000. It uses more CPU, but not for tasks: the hottest instruction under `perf` (11%) is in an
  idle worker's spin loop, and `__schedule` takes another 8%.
- **OpenMP** is level on `notice` and misses on `rate` at 1,000 in flight, by 28 to 47%. Tasks are
  cheap on one thread, but every completion crosses from the pool's thread to the team. libgomp's
  spin loop takes 15% of the CPU; one run with `OMP_WAIT_POLICY=passive` gave 414,000/s at 9.1 us.
- **StarPU** misses by far on `rate`. A message is two operations, so StarPU alone accounts for 42 of
  its 65 to 73 CPU-us. Under `perf`, the timing program and all of Landfall's code in it have 7%.

The flow graph nodes were not timed apart from the arena's queue.

## Sanitizers

- The thread sanitizer cannot see synchronisation inside the uninstrumented runtimes and Open MPI,
  so these tests are left out of that build. `JobStack` and `ThreadPool`, on which the adapters
  rest, are tested there.
- oneTBB's flow graph header downcasts a task after destroying it, so its users are built without
  the `vptr` check.
- StarPU leaks 48 bytes for each handle that was acquired while a task waited for it. A program
  without Landfall showed the same, so leaks are not looked for in the StarPU tests.

## The tomography's recovery

Survivors and a replacement must meet on a fresh channel. Counting failures does not work: a
replacement has counted none, and two survivors can see two deaths as one failure or as two. Asking
rank 0 does not work when rank 0 is the one that died. The sum of all generations needs no message
and does not depend on the order of events, which oneTBB does not keep.

The end of the job needed the most care. A rank that dies after the last barrier is replaced when
its peers have gone. So the converged checkpoint is written after the results, and both the
replacement and any waiting survivor take it as the sign to stop.

Beyond the tests, 260 jobs of 4 ranks took 618 kills from outside at random moments, start-up and
recovery included. 259 gave the same bits as an undisturbed job. In the other one all four ranks
were killed at once, and the replacements refused to join a job with no survivor, with that error.
