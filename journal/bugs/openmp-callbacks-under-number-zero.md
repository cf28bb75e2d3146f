# OpenMP callbacks ran under the thread number 0, beside the program

**Showed** as subtotals that left callbacks out, once all workers had computed for a second. A reading also found that the queue's
own threads shared scratch space with the program, outside `run` or while a whole team was in `block_on`.

**Cause.** When no worker was free, the adapter ran callbacks on thread 0 or on a thread outside the team. Those all have the
number 0.

**Fix.** In a team of two or more, only workers run the program's code. Outside `run`, only the thread that made the queue does,
while it is in `block_on`. See [small adapters](../small-adapters.md).

**Tests.** `OpenMpNumbers.*`, of which all seven failed on 0.5 under Clang and six under GCC, and `kernels/thread_zero_loses_subtotals`.

**Tried before.** Threads that took turns under the number 0. The program's own thread takes no turn, and a wait gave the turn away
in the middle of a callback.
