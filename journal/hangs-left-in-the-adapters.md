# Hangs that are left in the adapters

These are arguments from the code. Only the linked patch was built.

| Hang | Why no safe fix was found |
|---|---|
| A oneTBB callback waits or loops until a later one has run, and no thread is free. The same on an OpenMP team of one, with a future | Each thread number belongs to a callback that may keep data under it, and a wait looks like slow work. A further callback must share a number, which gave wrong sums in [the attempt](patches/onetbb-spare-threads.patch). So the tests that 444a96f9 removed cannot come back as they were. The queues now name the cause after 8 s |
| All threads wait inside oneTBB nodes that have a priority | Such a thread takes only tasks that were spawned inside the arena, and a full arena lets nobody in. Resuming a suspended runner should reach it, but would also reach a thread inside a slow callback or an isolation |
| A callback cancels the callbacks' context | The other callbacks' loops are cut short by then. A context for each [needs oneTBB's private types](onetbb-public-interface.md) |
| Below `MPI_THREAD_MULTIPLE`, ranks start in turn, or the program's requests must move while it sleeps | A second thread would have to enter MPI while the program may be inside it. Knowing that it is not means standing in for every call of MPI |
| The early budget is full while ranks sleep outside StarPU | A sleep looks like work that will post the receives. Raising the budget then would end its bound, which `StarPuMpi.budget_holds_while_a_rank_works` checks |

## Left to try

- The callback of `block_on` only sets a promise, so any thread could run it. That would mend oneTBB callbacks that wait
  with `block_on`. A queue cannot tell such a job from others today.
- `starpu_mpi_barrier` would meet `MPI_Barrier` if it were one. It would then have to settle with no rounds among the members.
- The addresses could be exchanged inside `MPI_Init`, which has one place on all ranks. That would mend a start around
  `MPI_Comm_dup`, but hang beside ranks that lack the library.
