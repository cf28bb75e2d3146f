# An OpenMP task read the freed captures or arguments of its callback

**Showed** as wrong sums and crashes, with `run` succeeding. Under Clang a task lost any capture or argument that it shared. Under
GCC it lost a `Message`, an `Offer`, a `Pinned` block, or any parameter that was taken by value.

**Cause.** A callback ended before its tasks. The adapter kept some closures for them instead, which needed libgomp's private count
of tasks.

**Fix.** Each call of a `Function` or a handler in a team is a task group, which ends before the parameters do. See
[small adapters](../small-adapters.md).

**Tests.** `OpenMpTasks.*`, of which all nine failed on 0.5 under Clang and six under GCC. Also `kernels/clang_shared_captures`,
`graphs/clangs_task_loses_what_it_shares` and `graphs/task_loses_handlers_argument`.

**Tried before.** A `taskgroup` hung, while `block_on` and the steps of collectives needed the threads that it held. Keeping the
arguments without holding a thread [broke a subscription's limits](frames-five-regressions.md).
