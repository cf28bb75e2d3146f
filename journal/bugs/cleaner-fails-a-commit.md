# A cleaner fails a local job that commits and has no recovery

**Found by** a model-made test of the fix for a cleaner that takes the default job folder.

**How it showed.** The folder was removed, and commits then failed with "cannot open the job folder".

**Cause.** The folder was made again only as a side effect of looking for stopped ranks, which a job without recovery does not do.

**Fix.** A local job's supervisor makes its folders again whenever reading the log gives an error.

**Test.** `launcher/cleaner_fails_a_commit`.

**Cost.** None while the folder is sound.
