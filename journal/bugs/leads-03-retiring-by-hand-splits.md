# `landfall retire` split a job

**Found** by a model-made test of suspected losses ([find 3](../finds/leads.md)).

**Cause.** The command took the missing witnesses out of the log, so any remainder made a keeper
sure. An error advised just that.

**Fix.** An unsure keeper refuses the entry. `--dead` only excuses those ranks from pledging, and
the keeper retires them once it is sure.

**Test.** `Keepers.LetNothingBeWrittenToAnOldOrEmptyLog`,
`ViewFaults.AKeeperThatHasLostItsLogMakesNoViewUntilAllHaveVouched`,
`leads/retiring_by_hand_splits`.

**Cost.** In a job with views the command needs a running keeper, even with a folder.
