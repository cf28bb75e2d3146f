# A save that answered a notice never went on to the folder

**Found** by a model-made reading of the code.

**How it showed.** With both levels, a job that saves only at its notices never wrote its folder.

**Cause.** Such a save ends its view, which would end the write too, so none was begun.

**Fix.** If a write was due, the next view's `restore` begins it, from the copies in memory.

**Still open.** Each change of members ends a write that is under way, so a job that changes more often than a write takes
[never gets one through](../changes-of-a-large-job.md). Making the change wait for the write is no way out: that can take 22 minutes,
and a notice has 25 s. The write must outlive its view. For that, a partner must keep the old checkpoint's parts until they are written,
each file needs a rename of its own against a writer that wakes late, and a new leader must be able to take over a draft. That was not
built. `checkpoints/changes_starve_the_folder` is expected to fail until then.

**Cost.** One more reduction in each `restore` with both levels.

**Test.** `DrainWithBothLevels.WritesItsSaveInTheNextViewIfTheFolderIsDue`.
