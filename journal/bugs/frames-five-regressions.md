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

No mend was built for these, and their fixes stay.

- **The deputy takes a task that waits (1).** Release 0.4 hangs here too. An undo would bring back
  [a hang](kernels-07-deputy-runs-no-tasks.md) in a program that never waits, and that works on 0.4.
- **A program's `MPI_Isend` stalls beside a StarPU task (3).** An undo would [enter MPI beside a task's call](kernels-01-own-mpi-in-a-task.md).
- **Larger stacks for workers turn off overdue callbacks (4).** An undo would [overflow thread 0's stack](kernels-05-thread-zero.md).
