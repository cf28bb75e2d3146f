# A transfer on an inter-communicator went to the wrong rank

**Found.** By a model-made test of the adapters: [find 1](../finds/adapters.md).

**Cause.** A peer's number was looked up in the local group.

**Fix.** Such a transfer is refused, with the cause.

**Test.** `StarPuMpi.inter_transfer`.

**Cost.** None.
