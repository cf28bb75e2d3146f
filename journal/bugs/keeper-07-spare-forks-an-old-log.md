# A spare forked an old copy of the log

**Found** by a model-made test of the keeper ([find 7](../finds/keeper.md)).

**Cause.** Writers went to the folder directly, and a process that the ranks had called outdated
wrote all the same.

**Fix.** They go through the keeper, which refuses until it is sure. An outdated process writes
nothing.

**Test.** `Keepers.LetNothingBeWrittenToAnOldOrEmptyLog`, `keeper/spare_forks_an_old_log`.

**Cost.** In a job with views, a replacement waits while the keeper is down.
