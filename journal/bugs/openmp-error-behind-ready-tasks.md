# A lost peer's error waited 15 s behind GCC's OpenMP tasks

**How it showed.** 9,000 tasks became ready at once, and a peer was killed. The error was queued in
time, and its callback ran after the last task, whatever `OMP_MAX_TASK_PRIORITY` said. Release 0.5 was right.

**Cause.** While over 64 tasks for each thread are ready, libgomp runs a new task on its maker. Since
[thread 0 runs no callback](openmp-callbacks-under-number-zero.md), every runner that it made was dropped.

**Fix.** libgomp does queue a task whose dependences end. So with priorities on, thread 0 makes 256 spare runners as
the region opens, each behind a detached task. It releases one after each second in which libgomp has refused its runners.

**Test.** `adapters/openmp_priority_ignored`.

**Rejected.** Making more spares later: if the queue has filled meanwhile, the detached task runs on thread 0, which
then waits for itself. A `taskloop` has the same limit, and a `target nowait` task has no priority and the number 0.
Spending spares only on failures needs a mark on each job, which an `OrderedQueue` would hide.

**Cost.** Under GCC with priorities, 512 spares made an empty `run` take 0.9 to 3.5 ms on four crowded cores, in place of 0.1 to 0.6.
So there are half as many. The fault returns once they are spent, which is a known issue.
