# Nothing reported a `SendNode`'s send that was cancelled with an earlier one

**Found.** By a model-made test of [solvers](../finds/solvers.md).

**Cause.** `keep_unheard` excused every `cancelled`, since it did not know which operation the program had named.

**Fix.** The ledger decides that, and the callback takes over its `Untold`.

**Test.** `solvers/graphs_send_cancelled_unheard`.

**Cost.** An operation has 16 more bytes.
