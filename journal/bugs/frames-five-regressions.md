# Five regressions from the adapters' last fixes

**Found** by a model-made test of those fixes. [Its report](../finds/frames.md) has each one's steps, cause and script.

## Fixed: messages passed a subscription's limit (2), and an undecided offer was not rejected (5)

**Cause.** A handler's message or offer was kept until its OpenMP tasks had ended, whether or not they used it.

**Fix.** That is undone. Nothing tells whether a task uses the argument. A kept message either holds its room, which hangs tasks that
need later messages, or gives it back, which lifts the bound on memory.

**Tests.** `frames/lent_messages_pass_the_limit` and `frames/lapsed_offer_waits_for_a_task`.

**Cost.** As in 0.4, a task must not use either after its handler has returned: `graphs/task_loses_handlers_argument` is expected to
fail. Peer events are still kept, and that script's case for them is now `graphs/task_loses_peer_event`.

## Open

Their fixes stay, since an undo brings back [a hang](kernels-07-deputy-runs-no-tasks.md) in a program that never waits,
[a second thread in MPI](kernels-01-own-mpi-in-a-task.md) or [an overflow](kernels-05-thread-zero.md). Release 0.4 hangs in all three
programs. Each attempt below is a patch against 0df62bc1. It mends its script, and breaks a program that is right today.

| Attempt | Mends | Breaks |
|---|---|---|
| [The deputy leaves only for other callbacks' tasks](../patches/openmp-deputy-stays.patch) | `frames/deputy_leaves_for_a_waiting_task`, in 1 run of 1 | A callback whose second task waits for its first hangs, in 1 of 1. It is right on 0.4. Its script is in the patch |
| [MPI is entered beside tasks while the program waits for a request](../patches/enter-mpi-while-a-send-is-awaited.patch) | `frames/own_send_stalls_beside_a_task`, in 3 of 3 | A task that calls MPI while a send waits for room crashes its rank, in 3 of 3. It is right on StarPU-MPI. Its script is in the patch |
| [Thread 0 switches to a larger stack](../patches/openmp-larger-stack.patch) | `frames/larger_worker_stacks_hang_a_future`, in 1 of 1 | `kernels/thread_zero_loses_subtotals` with `OMP_STACKSIZE=16M` gives 2 instead of 20, in 1 of 1. It is right on 0.4 |

- **The deputy (1).** Thread 0 runs a group's tasks newest first. If it is stuck in one while another is ready, nothing tells whether
  it waits for that task or for a callback. The only worker can be kept for just one of the two.
- **The `MPI_Isend` (3).** On StarPU-MPI the send may have ended long before the task calls MPI. Nothing tells that a task never will.
- **The stack (4).** The patch trades a hang for a wrong answer.

**A wrong guess.** That a program which waits for a send cannot be calling MPI in a task. It can, where StarPU-MPI's wait is short.

**A test that could pass by chance.** By reading, the script of 1 needed its callback to become overdue within the worker's 2 s, and
its tasks to begin within 4 s of the start. The worker now computes until that callback has begun, and the 4 s count from there.
