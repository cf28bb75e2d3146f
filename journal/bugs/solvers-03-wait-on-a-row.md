# A wait on a row left a synchronous send pending

**Found.** By a model-made test of solvers: [find 3](../finds/solvers.md).

**Cause.** A barrier left every transfer that lacked its other half. That is right only if the peer is known to wait too.
Receives had the same bug, and so had transfers with a member that met the barrier with `MPI_Barrier`.

**Fix.** [StarPU's own rule](../starpu-barriers.md): a barrier that finds new work waits for all transfers.

**Test.** `StarPuMpi.barrier_after_a_quick_send`, `StarPuMpi.barrier_waits_for_an_outsider`, `StarPuMpi.barrier_waits_for_a_member_in_mpi` and
`solvers/rows_wait_leaves_synchronous_send`. `StarPuMpi.outsider_waits_for_the_barrier` guards what worked before.

**Wrong guesses.** The first fix took a send for new only while any send was pending. That missed a quick send, and hung
`graphs/barrier_after_an_ended_send_hangs`, where the program had waited for the new one.

**Cost.** Each send and each wait reads the clock once.
