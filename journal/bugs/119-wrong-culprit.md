# `Completion::peer` blamed rank 0 for another rank's loss

**Found.** By the checked random history, with receives from a set that were posted during a
`readmit`.

**Cause.** A receive that was posted while a peer was lost, and reached the engine after its
readmission, failed with no culprit. The peer then defaulted to 0.

**Fix.** That obstacle names its rank, as the others do.

**Test.** `SeveralSources.AReceivePostedDuringAReadmissionNamesTheRankThatWasLost` failed on the
released library.

**Cost.** None.
