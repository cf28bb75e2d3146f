# A dropped `Pending` swallowed its failure

**Found.** By a model-made test of the messaging core. The drain, `close` and the status all
reported success.

**Cause.** Its callback stored the failure where nobody could read it, and that counted as heard.

**Fix.** Dropping it tells the engine to treat the operation as having no callback. A failure that
is stored already stays unheard until it is awaited, and otherwise goes to the next drain, `close`
or the exit.

**Test.** `UnheardFailure.OfADroppedPending*`, `ThatAPendingHolds*` and
`IsNoneThatWasAwaitedOrCancelled`.

**Cost.** One command for each `Pending` that is dropped early.
