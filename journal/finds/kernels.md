# Finds of `kernels`

Model-made tests of the adapters at 939509be. None needs an injected fault. Each script showed its bug in 3 of 3 runs, and held in 2 of 2
with CONTROL=1. Release 0.4 ran twice. Causes were read from the code, and no rule was tried. Headers are in
adapters/include/landfall/adapters/detail, and StarPU-MPI's files in adapters/starpu_mpi.

## 1. StarPU-MPI enters MPI beside the program's own call, below MPI_THREAD_MULTIPLE (own_mpi_in_a_task.sh). New: 0.4 and Debian's are right
- Steps: MPI_THREAD_SERIALIZED. A task calls MPI_Allreduce, a detached send of its result waits for it, and main is in `starpu_task_wait_for_all`.
  No transfer is ready, so StarPU-MPI's own thread sleeps. With CASE=thread (one run), main calls MPI while a thread is in `starpu_data_acquire`.
- Got: with Open MPI's UCX layer, an abort: "Assertion `worker->inprogress++ == 0' failed". With ob1 it passed (one run of each case).
- Promise: A9.
- Cause: mpi_progress.cpp:86 probes whenever any thread waits, and runtime.cpp:13 counts a transfer that still waits for its handle.
- Rule: below MULTIPLE, probe only when StarPU-MPI's own thread would be in MPI: a transfer is ready (pending > unready), or a barrier has settled.

## 2. oneTBB: a callback starts inside another that has over 1 MiB of stack (onetbb_nests_in_a_large_frame.sh). New: 0.4 is right
- Steps: tasks wait with `tbb::task::suspend`, as advised, so the threads are on oneTBB's further stacks. Callbacks have 1.2 MiB of locals and run a bare `parallel_for`.
- Got: 20 of 40 have their thread's scratch space overwritten. With 2.4 MiB the process printed no result (one run, presumably an overflow; 0.4 is right).
- Promise: schedulers.md, "No callback starts inside another". It confirms a lead of `programs`.
- Cause: stack.hpp:55 takes a deep frame with under 24 callers for a new stack, as :52 does one that is over 2 MiB down. `begin_at` then forgets the
  extent that holds the outer runner, so `find_place` misses it.
- Rule: never replace an extent that holds a running job's frame, and look for such frames within a whole `thread_stack_size`.

## 3. OpenMP under Clang: tasks read freed captures with `default(shared)` (clang_shared_captures.sh). 0.4 too, which made no such promise
- Steps: a callback captures an array by value, and leaves a `taskloop nogroup default(shared)` that reads it. GCC is right.
- Got: `run` succeeds, and the sum is garbage.
- Promise: A5; schedulers.md, "A task may use what its callback has captured", with no exception for Clang. The recipe uses `default(shared)`.
- Cause: openmp_closures.hpp:25, :53 assume that Clang's tasks copy captures. They do only where the capture is firstprivate.
  By reading, a functor's members and a move-only capture go through the closure too.
- Rule: keep closures under Clang too, or else say that captures must be firstprivate there.

## 4. OpenMP under GCC: an overdue ordered callback's captures are destroyed beside the next (overdue_ordered_capture_ends_beside_a_callback.sh). New: 0.4 is right
- Steps: `OrderedQueue`. The worker computes for 2 s, so thread 0 takes a callback, which leaves a task. Nothing waits.
- Got: a capture's destructor runs while the worker is in the next ordered callback, and an update is lost. This is `graphs` 2 by another path.
- Promise: schedulers.md, "Under an OrderedQueue, that happens between two of its callbacks".
- Cause: with `Tasks::awaited` (openmp_team.hpp:329), openmp_closures.hpp:135 keeps the parts' closures in the strand's own `kept`, which :162 destroys
  after the strand has let go. Rule: hand them to `unused_[home]`.

## 5. OpenMP: programs that trust "thread 0 only turns callbacks into tasks" break once the workers compute for a second. New: 0.4 is right. GCC and Clang
- thread_zero_lacks_the_stack.sh: callbacks need 16 MiB of stack, with OMP_STACKSIZE=64M. Thread 0 has only `ulimit -s`, so the rank gets SIGSEGV.
- thread_zero_loses_subtotals.sh: the subtotals of threads 1 and up make 2 of 20.
- Promise: the row "Threads" of schedulers.md still says so, as 0.4's did. The row "Waiting" does state the new behaviour. The upgrade steps omit it.
- Cause: openmp_team.hpp:208, by design. Rule: at least correct that row, and add an upgrade step that names `ulimit -s`.

## 6. StarPU-MPI: the program's own MPI requests stand still until every rank has started (own_send_stalls_at_the_start.sh). New: 0.4 and Debian's are right
- Steps: `mpirun`, MPI_THREAD_MULTIPLE. Rank 0 posts MPI_Isend of the input, starts StarPU-MPI, and waits in `starpu_mpi_recv`. Rank 1 calls MPI_Recv and then starts.
- Got: a hang (ended after 12 s). A message of one int does it too (one run).
- Promise: A9; starpu-mpi.md, "Once a transfer or barrier has been pending for 0.2 s, a thread enters MPI every 10 ms".
- Cause: runtime.cpp:18 runs the join on the one aside thread, and `MpiProgress::enter` queues behind it. The join now goes through PMIx, so it no longer moves MPI.
- Rule: probe from the PMIx wait, under the same conditions, or join on another thread. `Barriers::collectives_of` waits for the join too.

## 7. OpenMP under GCC: the deputy runs no tasks, so a team of two hangs with an idle worker (deputy_runs_no_tasks.sh). New: 0.4 is right
- Steps: the worker computes for 2 s. A callback leaves a detached task, and a later callback's task fulfils it. Nothing calls `block_on`.
- Got: a hang (ended after 10 s).
- Promise: A4. The known issue about detached tasks needs every worker in `block_on`, and its remedy, a free worker, does not help here.
- Cause: thread 0 awaits the overdue callback's tasks (openmp_team.hpp:329). The only worker stays in the deputy's loop (:295) until that ends,
  and never returns to OpenMP for the ready task.
- Rule: a deputy with no job makes its successor and returns, so that ready tasks run in between.

## 8. Minor: an `all_gather` of `_Float16` no longer links under GCC 12 (gather_of_half_floats.sh). New: 0.4 is right
- Got: undefined reference to typeinfo for _Float16. The upgrade steps ask only for a rebuild.
- Cause: the all-gather now takes `typeid(T)`, include/landfall/combiner.hpp:106. Rule: use `typeid` only for classes, unions and enums.
