# A failed get whose callback was queued left the status 0

**Found.** By a model-made test of endings: see ../finds/endings.md.

**Cause.** The store queued its callbacks itself, and did not count their failures as untold. Nor
did a commit that had a callback.

**Fix.** Gets and publishes follow the rule of receives, by the same function. A commit follows that
of a save.

**Test.** `UnheardFailureDeathTest.IsThatOfAQueuedGetOrPublishUnlessItOnlyStoppedWaiting`, and
tests/faults/endings/failed_get_unheard_at_exit.sh.

**Cost.** Two commands for each commit, and nothing for a get that succeeds.
