# Live twins were refused only after wrong data had been delivered

**Found.** By a model-made test of the clients: [find 4](../finds/clients.md).

**Cause.** Each rank saw only the twins that it had used itself.

**Fix.** [Communicators have names](adapters-02-freed-twin.md), so no message crosses before the refusal.

**Test.** `StarPuMpi.twins_on_different_ranks`.

**Cost.** None.
