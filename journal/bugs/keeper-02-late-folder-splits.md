# A folder that came back late split the job

**Found** by a model-made test of the keeper ([find 2](../finds/keeper.md)).

**Cause.** Any founding that appeared in the folder after the keeper's start counted as new.

**Fix.** Only a founding that is offered to this keeper by a call makes it sure.

**Test.** `Keepers.AreNotSureOfALogThatAppearsInTheirStorage`, `keeper/late_folder_splits_the_job`.

**Cost.** With a folder and `landfall keeper`, rank 0 makes two calls in `join`.
