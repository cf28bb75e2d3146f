# A job that had lost every rank began again

**Found.** By a model-made test of the operator's tools. The ranks exited 0.3 s apart, and all three
restarts came through `join`.

**Cause.** A replacement remembered for good that some running rank had answered it, and told the
other replacements so.

**Fix.** The process that answered must still hold its rank when the roll call ends. Nothing is
passed on.

**Test.** `RollCallTest.FindsNoJobOnceEveryRankThatAnsweredAsRunningHasEnded` and
`WaitingReplacement.GivesUpWithTheNextOnesWhenNoOtherRankIsLeft`. The second replaces a test that
demanded the bug.

**Cost.** A job whose last old rank dies during a roll call fails, as the manual says.
