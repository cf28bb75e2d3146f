# A crash while the job folder was swapped for a backup forked the log

**Found** by a model-made test of the operator's work.

**Cause.** The launcher read the folder by itself, and took the backup's end for the log's. A replacement, a
stage or `landfall retire` could do the same.

**Fix.** The launcher shares its keeper's copy. The others ask that keeper before they take an index.

**Test.** `crash_during_restore_forks_log.sh`, `LogInAFolder.OfALauncherGivesNoLostIndexOutAgain`.

**Cost.** One local call for each such entry. With `--link`, the keeper is another process, so the launcher's
own entries were not covered: see known-crash-during-restore-under-link.md.
