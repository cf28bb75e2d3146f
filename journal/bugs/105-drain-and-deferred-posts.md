# A drain succeeded after a deferred post had failed

**Found.** By four model-made tests, with `send(..., defer_post({}))` to a rank that was killed.

**Cause.** Deferred posts were counted beside the ledger. Their wrapper looked like a callback, so
the ledger took the failure for heard, and the wrapper dropped it.

**Fix.** A deferred post stands in the ledger from `defer_post` on, and its failure goes to the
first drain after that call. The second mechanism is gone. Two more faults went with it. A drain
that waited for a deferred post outlasted `close`, and now fails with `closed`. And a deferred
transfer could be posted into a later session than the one in which it was accepted, and now fails
with `peer_lost`.

**Test.** `ADrain.CarriesTheFailureOfADeferredPostThatIsMadeAfterIt`,
`ADrain.ThatWaitsForADeferredPostFailsWhenTheNodeCloses` and
`DeferredPost.BelongsToTheSessionInWhichItWasAccepted` failed on the released library.

**Wrong guesses.** Handing the empty callback through unwrapped is not enough: the failure would go
to the first drain after the real post, and an earlier drain that waited for it would still succeed.

**Cost.** Each deferred post wakes the engine twice more, and a deferred send is never written by
its posting thread. Not timed.
