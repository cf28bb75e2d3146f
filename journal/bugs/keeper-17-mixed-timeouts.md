# The wrong rank was retired: the first to notice a cut, or the last to notice its end

**Found** by a model-made test of the keeper ([find 17](../finds/keeper.md)).

**Cause.** The keeper counted missing routes before all ranks had had time to speak.

**Fix.** Between two processes that it hears, it waits for the longest `peer_timeout`, and starts
its wait anew when one has just come back.

**Test.** `Keepers.WaitForRanksWithALongerTimeoutToNoticeACut`,
`.SpareTheLastPeerToRegainARankThatWasCutOff`, `keeper/short_timeout_loses_the_larger_side`.

**Cost.** With mixed timeouts, a partition is settled at the pace of the longest.
