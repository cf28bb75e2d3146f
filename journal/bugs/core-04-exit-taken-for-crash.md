# `exit(0)` passed for a crash

**Found.** By a model-made test of the messaging core. A receive from any rank failed with
`peer_lost` after another rank had finished.

**Cause.** As in core-03.

**Fix.** As in core-03.

**Test.** `ExitWithZero.ClosesTheNodeAsQuickExitDoes`.

**Cost.** As in core-03.
