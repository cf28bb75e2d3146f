# `status` spoke of a deadlock in a healthy job

**Found.** By a model-made test in which two ranks posted their receives early and computed.

**Cause.** Every circle of pending operations was explained as a deadlock, with a hedge.

**Fix.** It is called one only if a member has a send that waits for its receive. For a circle of
receives, `status` says that no message waits, that early receives look like this, and what to suspect
if the ages keep growing. The finding stays: Landfall cannot see whether a program sleeps on a receive.

**Rejected.** Sampling twice. A rank in one long task does not move between the samples either.

**Test.** `Diagnosis.ReceivesAloneAreNotCalledADeadlock` failed without the fix.

**Cost.** None.
