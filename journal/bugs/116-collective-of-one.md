# A collective of one member succeeded on a revoked channel and on a closed node

**Found by** a model-made test of the collectives: 7 to 100 of 100 calls.

**Cause.** With nothing to post, the operation queued its own success, which raced with its guard's failure.

**Fix.** An operation whose posts do not tell how it ended cancels its guard, and takes the guard's result.

**Test.** `ACollectiveOfOne.FailsOnARevokedChannelAndOnAClosedNode` fails without the fix.

**Cost.** A collective of one makes one trip to the control thread.
