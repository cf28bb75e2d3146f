# The fix of a data race in a head's copy had no test

**Found.** By a model-made reading of the record. Commit 32f5997c has the fix.

**Cause.** The copy read the peer's `Push` while a stand-in could begin another head.

**Fix.** The copy holds its offset by value.

**Test.** `Pusher.SharesNoStateOfAPeerWithAStandInThatInterruptsItsCopy`, which needs
ThreadSanitizer to fail.

**Cost.** None for a healthy message.
