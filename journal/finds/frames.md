# Finds of `frames`, at 8a67a7be

All five are regressions: the code from before today's changes (prefix `start`) passes each. None needs a fault. OpenMP is GCC's.

## 1. The deputy takes a task that waits, and no callback runs any more (e364218b)
- **Promise:** A4; schedulers.md, "Waiting".
- **Steps:** team of two. The worker computes for 2 s, so thread 0 runs a callback. That leaves two tasks: one runs until a later callback stops it, and the other is in `block_on`. It hangs. So it does if both wait for futures (`CASE=futures`). With 0.2 s of computing it passes.
- **Cause:** openmp_team.hpp:318. The deputy queues a successor behind the program's tasks and leaves. Its thread takes the waiting task, while thread 0 is held in `group.wait()`. `is_stuck` (line 169) runs only the thread's own wake-ups.
- **Before today:** passes. **0.4:** hangs.
- **Script:** deputy_leaves_for_a_waiting_task.sh

## 2. A subscription's limit no longer bounds memory (56e65046)
- **Promise:** U3; promises.md 5, "bounded ... however slow the workers are". schedulers.md now says that such a message stops counting, but the promise stands.
- **Steps:** `bytes` is 16 MiB, and 200 messages of 8 MiB come. The handler takes `const Message&`, and leaves a task of 0.1 s with a copy of one byte. With `OMP_MAX_TASK_PRIORITY=1`, which the manual advises, the peak was 223 to 832 MiB in three runs. Without it, 72 MiB. By value, 24 MiB.
- **Cause:** src/node/message_loan.hpp:25-29 refunds the room while the scope keeps the bytes, whether or not a task uses them.
- **Before today:** 24 MiB. **0.4:** 31 MiB.
- **Script:** lent_messages_pass_the_limit.sh

## 3. A program's MPI_Isend stalls while any StarPU task is ready or running (fee28203)
- **Promise:** A9. starpu-mpi.md states the new rule, and known-issues.md has no row for the hang.
- **Steps:** `MPI_THREAD_SERIALIZED`, default budget. Rank 0 starts a large `MPI_Isend`, and then `starpu_mpi_send`s three tiles of 40 MiB while a task runs until main stops it. Rank 1 calls `MPI_Recv` first. It hangs, and is right on StarPU-MPI. With `CASE=paused` a short task under `starpu_pause` does the same.
- **Cause:** adapters/starpu_mpi/mpi_progress.cpp:38. `has_tasks()` forbids the probe although a ready send waits for room, a time when StarPU's own thread would be in MPI. The search for deadlocks stands back for tasks too.
- **Before today:** passes. **0.4:** hangs.
- **Script:** own_send_stalls_beside_a_task.sh

## 4. OMP_STACKSIZE=16M turns off thread 0's overdue callbacks (e364218b)
- **Promise:** A4. schedulers.md advises raising `ulimit -s`, but the warning does not name the stack, and known-issues.md has no row.
- **Steps:** team of two, `ulimit -s 8192`. The worker waits for a future that a receive's callback sets. It hangs, though no callback needs a large stack.
- **Cause:** openmp_team.hpp:378 and 432.
- **Before today:** passes. **0.4:** hangs.
- **Script:** larger_worker_stacks_hang_a_future.sh

## 5. An undecided offer is not rejected while the handler's task waits (56e65046)
- **Promise:** an undecided offer is rejected. schedulers.md now says "after the tasks have ended", so this is a stated change that hangs a working program.
- **Steps:** team of four. The handler takes `Offer&&`, leaves it undecided, and makes a task that waits for the sender's next message, which follows the rejection. Both ranks hang, with no word in 12 s.
- **Cause:** src/node/handler_call.hpp:16-17 keeps the offer with the closure.
- **Before today:** passes. **0.4:** passes.
- **Script:** lapsed_offer_waits_for_a_task.sh
