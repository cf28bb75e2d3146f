# `exit(0)` dropped the last confirmation

**Found.** By a model-made test of the messaging core. A correct ping-pong failed in 25 of 60 jobs.

**Cause.** `exit(0)` closed the node only if it had a send pending, so a confirmation that waited
for a ride ended with the process.

**Fix.** `exit(0)` always closes an open node. For one inside a turn, see core-15.

**Test.** `ExitWithZero.ClosesTheNodeAsQuickExitDoes`.

**Cost.** `exit(0)` takes as long as `close`, which is up to 6.8 s beside a silent peer.
