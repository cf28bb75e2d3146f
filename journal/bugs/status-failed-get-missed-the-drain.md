# A failed get that a flow graph dropped reached no drain

**Found by** a model-made table of 684 runs: each kind of call, against each fault, kind of callback and ending.

**How it showed.** A get's callback passed its completion to `put_into`. The owner left, or the channel was
revoked. `wait_for_all` and the drain succeeded, and the status was 0.

**Cause.** A get that has merely stopped waiting need not be heard at an exit, so its callback ran with no
record that `forwarding` could leave to a drain.

**Fix.** Every failure of a get but a cancel has that record. It still counts at an exit only if it is forwarded.

**Tests.** `graphs/failed_get_misses_the_drain` failed before.
`UnheardFailure.OfAGetThatIsForwardedGoesToOneDrainUnlessItWasCancelled` has the cancel.
