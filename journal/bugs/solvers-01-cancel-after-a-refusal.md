# A cancel of a post that had failed shifted later messages

**Found** by a model-made test of programs, in a random run with its own checker.

**Cause.** A post that is supplied a bad buffer fails at once, and stays on its tag as its own placeholder. It kept the program's id, so a later
`cancel` found it and took the place away. It also kept `revoke_on_close`, so a finished operation revoked its channel at the close.

**Fix.** `cancel` treats a placeholder as finished, and `revoke_on_close` goes with the report.

**Test.** `solvers/cancel_after_refusal_shifts`, and `Refusal.OfASuppliedBuffer*`. All three failed before.

**Cost.** One comparison in a cancel. It was not timed.
