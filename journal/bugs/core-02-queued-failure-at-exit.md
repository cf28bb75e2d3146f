# A failure in the ready queue was lost at `exit(0)`

**Found.** By a model-made test of the messaging core. A send failed behind a long task, and the
process exited with 0. The record (R5) had the same, and that a collective with no callback reported
only to a drain.

**Cause.** A failure counted as heard once it was queued.

**Fix.** An `Untold` counts it until its callback starts, for sends, drains that carry a send's
failure, and receives that did not merely stop waiting. Only the exit looks at that count, after
waiting a second for the pool. A collective's hold counts as failed at an exit, and its failure with
no callback is unheard like a send's.

**Test.** `UnheardFailureDeathTest.IsThatOf*` and
`IsNoneIfThePoolRunsItsCallbackAfterTheNodeIsGone`.

**Wrong guesses.** Counting every failed receive would fail any rank that exits just as a peer
leaves.

**Cost.** A null check as each operation ends, and two locks for each failure.
