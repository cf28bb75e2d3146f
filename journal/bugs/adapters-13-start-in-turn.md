# Starting StarPU-MPI waited for all ranks

**Found.** By a model-made test of the adapters: [find 13](../finds/adapters.md).

**Cause.** The node was joined inside the call.

**Fix.** It joins in the background, and sends wait for that. The addresses go through
[the launcher's table of names](runtimes-07-start-around-dup.md), which any thread may use. With no such table they go through
MPI, and below `MPI_THREAD_MULTIPLE` the start then still waits, and says why.

**Test.** `StarPuMpi.start_in_turn`, `StarPuMpi.start_in_turn_serialized`, `StarPuMpi.start_without_pmix`.

**Wrong guesses.** Point-to-point messages would need no order, but a receive of the program's with
`MPI_ANY_TAG` could take one.

**Cost.** Each rank contributes over 2 KiB to an exchange through MPI.
