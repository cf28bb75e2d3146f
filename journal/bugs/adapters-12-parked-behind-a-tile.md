# A parked send stayed behind a larger one

**Found.** By a model-made test of the adapters: [find 12](../finds/adapters.md).

**Cause.** A refund stopped at the oldest message that did not fit.

**Fix.** It goes to the smallest among the oldest of each tag.

**Test.** `StarPuMpi.parked_behind_a_tile`.

**Cost.** None.
