# The keeper now and then missed a crash

**Found** when `ViewFaults.AKeeperByItselfGetsItsLogBackAndSeesACrashAtOnce` failed on crowded cores:
the next view came after 7.2 s. The last release failed it in 2 runs of 400.

**Cause.** The keeper dropped a rank's lifeline as soon as it had the next report. A rank that died
before it had marked the new one left none.

**Fix.** The keeper holds the last one too, until the rank resets it.

**Test.** `Lifelines.ShowACrashBetweenAReportAndItsMark`.

**Wrong guesses.** That a relay had carried the report.

**Cost.** None.
