# A failed `async_receive` left status 0

**Found.** By a model-made test of [solvers](../finds/solvers.md).

**Cause.** A failure that a `Pending` held counted at the exit only if it was a send's.

**Fix.** One function decides whether a failure must be heard, for callbacks and for a `Pending`. Gets follow it too.

**Test.** `solvers/awaited_receive_unheard_at_exit`.

**Cost.** None for an operation that succeeds.
