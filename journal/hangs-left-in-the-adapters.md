# Hangs that are left in the adapters

For each, there is a second program that is right today, that Landfall cannot tell from the first, and that the
only possible rescue would break.

| Hang | The rescue | The program that it breaks |
|---|---|---|
| A oneTBB callback waits or loops until a later one has run, and no thread is free. The same on an OpenMP team of one, with a future | Run the later callback, which is the program's code, under a thread number that is in use | One whose callback keeps data under its number, and makes the same wait for a thread of its own. [The attempt](patches/onetbb-spare-threads.patch) gave wrong sums in `runtimes/onetbb_spare_shares_an_index` and three more scripts |
| Thread 0 awaits a detached OpenMP task that a later callback fulfils, and every worker is in `block_on` | Run that callback on a spare thread with the number 0 | One whose tasks depend on the detached one. Thread 0 wakes and runs them beside the rest of that callback, under the same number |
| An OpenMP task is in `block_on` on the last worker, and needs another task of its callback | Let thread 0 take that group over too | One whose task waits for a slow get instead. Thread 0 cannot leave the group until that task ends, and the get's steps need it |
| All threads wait inside oneTBB nodes that have a priority | Such a thread takes only tasks that were spawned inside the arena, and a full arena lets nobody in. Resuming a suspended runner should reach it. This was not built | It would also reach a thread inside `isolate`, which the manual advises for a task that holds a lock |
| A callback cancels the callbacks' context. This ends the process, with the cause | Reset the context, or use one from a pool | A task group stays a child of the context in which it was first used, so the cancel has dropped other callbacks' tasks. A context for each callback [needs oneTBB's private types](onetbb-public-interface.md) |
| Below `MPI_THREAD_MULTIPLE`, the program's own MPI requests must move while it spins on a flag | Enter MPI whenever StarPU-MPI's thread would: [the attempt](patches/enter-mpi-beside-a-busy-thread.patch) | One that is inside MPI while a receive is pending, which spins too. [Over UCX it crashed](bugs/adapters-08-own-mpi-stalls.md) |
| The same | Raise the level inside `MPI_Init_thread` | One that uses windows over TCP. With Open MPI 4.1.4 and `--mca osc ^ucx`, a plain MPI program's `MPI_Win_create` succeeded at `MPI_THREAD_SERIALIZED`, and aborted at `MPI_THREAD_MULTIPLE` |
| A rank waits by testing, for a sender that its full early budget holds, or for a barrier that waits for its half of a transfer | Take a rank that has done nothing in StarPU for 8 s as stuck | One that computes there, and tests now and then to move a request. Its budget would not hold, and the barrier would leave a transfer that the program counts on |
| With no table of names from PMIx, as under `srun`, ranks start StarPU-MPI in turn below `MPI_THREAD_MULTIPLE` | Finish the exchange at the program's next wait in StarPU | One whose rank computes after its start. Its peers have joined by then, and lose it |
| With no such table, it starts before `MPI_Comm_dup` on one rank, and after it on another | Exchange the addresses inside `MPI_Init`, or by point-to-point messages | One with ranks that lack the library, or with a receive of `MPI_ANY_TAG` |

## The oneTBB tests that 444a96f9 removed

They had callbacks wait in a `task_group` for later ones, on a full arena. That is the first row, so they contradict
`clients/onetbb_callbacks_nest` and cannot come back as they were. The two waits that Landfall can recognise have tests:

| Removed | Now |
|---|---|
| `CallbacksRunWhileEveryThreadWaitsInsideACallback` | `EveryThreadMayBeInBlockOnInsideACallbackAndNoOtherStartsMeanwhile`, with the same arenas and rounds |
| `HaveRoomForManyCallbacksThatWaitForALaterOne` | `ManyCallbacksMaySuspendUntilALaterOne` |
