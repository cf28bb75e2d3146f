# Two local jobs on one `--job-dir` mixed

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** A second `landfall run` found the folder still empty, since the first job's ranks were
loading their input. Its ranks then replaced theirs.

**Cause.** A local job had no id, and the launcher left no claim on the folder.

**Fix.** The launcher gives each job an id, and holds a lock on the folder, so the second is refused before it
starts a rank. The id alone would have let the second job win the race and the first fail.

**Test.** `RunCommand.RefusesTheStillEmptyFolderOfAnotherJob` and `GivesEachJobItsOwnIdUnlessTheUserHas`. They
were seen to fail on the released code.

**Cost.** A replacement that is started by hand with another id than the launcher's, as `srun` gives it, is
refused.
