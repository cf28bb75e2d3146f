# Many cancels that lost stalled their receiver

**Found.** By a model-made test of the fix for [cancels that wait](143-cancels-that-wait.md), before
any release. With 100,000 of them, healthy peers were lost.

**Cause.** To answer a cancel, the receiver searched the tag's matched receives for the message.

**Fix.** A tag's messages match in order, so one comparison with the last match says the same.

**Test.** `OpenOffer.WithADeepQueueOfLostCancelsBehindItLosesNobody` failed with the search.

**Cost.** None.
