# A dropped `Pending` with a wrapped callback hid failures

**Found.** By a model-made test of [solvers](../finds/solvers.md).

**Cause.** Its callback could not keep a receive's failure, a cancel or a refusal.

**Fix.** Every failure's callback [gets the ledger's own record](solvers-09-graphs-cancelled-send.md) to keep. A dropped
drain passes on a receive's failure too.

**Test.** `solvers/wrapped_pending_hides_failures`.

**Cost.** None for an operation that succeeds.
