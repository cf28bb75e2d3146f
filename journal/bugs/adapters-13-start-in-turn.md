# Starting StarPU-MPI waited for all ranks

**Found.** By a model-made test of the adapters: [find 13](../finds/adapters.md).

**Cause.** The node was joined inside the call.

**Fix.** With `MPI_THREAD_MULTIPLE` it joins in the background, and sends wait for that. At a lower level no
thread may finish the exchange once the call has returned. There the start still waits, and says why.

**Test.** `StarPuMpi.start_in_turn`.

**Wrong guesses.** Point-to-point messages would need no order, but a receive of the program's with
`MPI_ANY_TAG` could take one.

**Cost.** Each rank contributes 2 KiB to the exchange.
