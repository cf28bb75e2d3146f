# A rank that waited in MPI hung a barrier, or kept its early budget full

**Found** by model-made tests of StarPU-MPI's barriers, and by reading.

**Cause.** The search for deadlocks took every call of MPI for work.

**Fix.** The library notes MPI's blocking calls. It does not know whom one waits for, so it counts only while every rank
waits. The call could still be a slow one. So the budget grows only up to its share, and a barrier gives up only if its send is over
1 ms old, when [StarPU's own would hardly ever have waited](../starpu-barriers.md).

**Test.** `graphs/barrier_after_an_unawaited_send_hangs` and `graphs/full_budget_of_a_rank_in_mpi_hangs`.

**What is left.** A rank that waits by testing, or outside MPI, [looks like one that works](../hangs-left-in-the-adapters.md).
`graphs/barrier_beside_a_polling_outsider_hangs` and `graphs/full_budget_of_a_polling_rank_hangs` show that.

**Cost.** Such a program pauses for about a second. Each blocking call of MPI takes an uncontended lock.
