# Finds of teams

All OpenMP finds are under GCC 12. Each script showed its bug in 4 of 4 runs at once, and holds with CONTROL=1.
"Before" is the code from before these fixes. Causes come from reading the code. Headers are in
adapters/include/landfall/adapters/.

| # | Script | Now | Before | Release |
|---|---|---|---|---|
| 1 | ordered_handler_is_overtaken.sh | wrong order | right | right |
| 1 | ordered_handler_with_a_lock_hangs.sh | hang | right | right |
| 2 | plugin_tasks_lose_captures.sh | wrong answer | right | wrong |
| 3 | held_threads_lose_subtotals.sh | wrong answer | wrong | right |
| 4 | ordered_waits_hang.sh | hang | hang | right |
| 5 | held_threads_hang_futures.sh | hang | hang | right |
| 6 | handled_send_fails_the_drain.sh | false failure | right | right |
| 7 | nested_wait_after_finish_hangs.sh | hang | right | hang |
| 8 | pairs_barrier_waits_for_outsider.sh | hang | right | hang |
| 9 | barrier_behind_synchronous_send_hangs.sh | hang | right | hang |

1. **OrderedQueue starts later handlers in the middle of one** (promises.md 2; threading.md, "one at a time").
   A subscription's handler calls a stored `Callback` that makes a task, and then notes the message. They are noted as
   1 3 5 7 0 9 2 ... If the handler holds a mutex, it deadlocks. A handler is a `std::function`, so it is not surrounded
   (nor is a captureless callback, function.hpp). The `Function` that it calls is taken for the callback itself, and
   detail/openmp_closures.hpp:72 offers the turn while the handler is unfinished. The deadlock is `take_back` at line 75.
2. **Tasks of a plug-in's callbacks read freed captures** (A5; schedulers.md, "Captures"). The program has the team, and a
   dlopen'ed plug-in posts. `run` succeeds, and 0 to 70 of 100 tasks are right. `CallScope::innermost_`
   (include/landfall/call_scope.hpp:31) is not in liblandfall.so's dynamic symbols, as `WaitObserver::innermost_` is, so
   the plug-in has its own, null copy. The control links with -rdynamic.
3. **threadprivate subtotals make 0 of 10, and `run` succeeds** (A4; "Waiting"). Five tasks are in `block_on` on a team of
   eight. A stolen task holds two threads, so `blocked_members` (detail/openmp_team.hpp:332) reaches 8, and callbacks run on
   threads outside the team.
4. **Six tasks in `block_on` hang a team of eight under OrderedQueue**, which is the manual's own advice ("Captures").
   As in 3, the sixth callback goes to the stand-in. There its task runs inline (openmp_team.hpp:389), so it waits while it
   holds the ordered turn.
5. **Five tasks that wait on futures hang a team of eight.** The new manual forbids this, but the release's allowed it while
   a thread is left. Same cause as programs/openmp_detached_tasks_hang.sh: the task group holds a second thread for each.
6. **A failed send that the graph has handled also fails the drain** (schedulers.md, "Flow graphs": only if no successor takes
   it, or it fails after a cancel). The successor hears of it and cancels the graph. In about 1 of some thousand graphs the
   cancel drops the probe's task (flow_graph.hpp:53), so line 32 leaves the failure to the drain.
7. **`block_on` in a task's own parallel region hangs after `finish`**, beside seven idle threads (A4).
   openmp_team.hpp:160 makes no runner at another level, and `needs_own_threads` is false.
8. **A barrier of ranks 0 and 1 hangs on 78 MiB of sends to rank 2**, which is in `MPI_Barrier` (A9). It is right on
   StarPU-MPI itself. `Barriers::settle` (starpu_mpi/barriers.cpp:33) now loops on `over_budget`. This is in the known class
   "budget full while a rank waits outside StarPU", which the fix has widened.
9. **A barrier hangs after an `issend` and 78 MiB of plain sends on its tag** (starpu-mpi.md: a synchronous send "stays
   pending"; the budget doubles when all wait in StarPU). The sender counts them as `over_budget` (sender.cpp:77), but
   `Receiver::await_budget` ignores a key whose oldest message is synchronous, so the budget is never raised.
   StarPU-MPI itself hangs on this program too.

## Old tests
None of the adapters' is weaker. openmp_test.cpp only gains a test; four fault scripts only lose their "Known issue" or "Rare"
lines; more_than_the_budget keeps its form; detect_leaks=0 affects only sanitizer builds, which skipped these tests before.

## Leads, not run
- A callback with captures that moves out, calls and destroys an inner `Callback`: that one no longer has a task group.
- `block_on` after `finish` in a `final` task, or with libgomp's queue full: the runner runs on its maker and does nothing.
- A thread in `Turn::take_back` is not counted as blocked.
- A gathering rank's largest budget is now divided by the ranks of its host.
- Clang and libomp.
