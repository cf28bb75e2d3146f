# `drain` succeeded for a collective that had failed, or was still writing

**Found by** a model-made test of the collectives.

**How it showed.** With no callback on an allreduce and a member killed, `drain` was `ok` and the error was
reported nowhere. With a late multicast receiver, `drain` was `ok` with 9,056 of 4,194,304 values there.

**Cause.** The ledger saw only a collective's inner posts, which all have callbacks. A drain waited by
accident, for the receive that guards the members, and that one ends early when they have all left.

**Fix.** A collective registers itself with `defer_post`, so it is one entry from its call to its callback.
I first asked for a new kind of ledger entry, and then saw that a deferred post already is one.

A model-made attempt to break this found a hole. Closing gives up deferred posts, so a drain then completed while
the combining function still wrote the buffer. A collective is now marked as begun, and is waited for even so. Such a
drain is queued after `close` has returned, by the collective's last step.

**Tests.** `ADrain.WaitsEvenOnAClosedNodeForAFunctionThatIsCombining`, `ADrain.ReportsACollectiveThatFailedWithNoCallback` and
`ADrain.WaitsForTheWholeOfALateReceiversTile`. All fail without the fix.

**Cost.** One allocation and a lock for each collective.
