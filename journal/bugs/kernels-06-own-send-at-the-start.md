# The program's MPI requests stood still until all ranks had started

**Found** by a model-made test of [kernels](../finds/kernels.md).

**Cause.** The thread that enters MPI was waiting for the other ranks' addresses in PMIx.

**Fix.** It enters MPI from that wait too. Below `MPI_THREAD_MULTIPLE`, a send that waits for the join counts as one that waits for room.

**Test.** `kernels/own_send_stalls_at_the_start`, at both levels, with a receive, a send and a barrier.

**Cost.** None once all ranks have started.
