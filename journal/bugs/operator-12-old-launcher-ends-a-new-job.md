# An old launcher removed a new job's folder

**Found.** By a model-made test of the operator's work.

**Cause.** The guardian removed it by its path. The launcher used the log by that path too.

**Fix.** The guardian waits inside the folder that was made. The launcher leaves the log alone while
the folder has another job's id.

**Test.** tests/faults/operator/old_launcher_ends_new_job.sh, also with `SIGNAL=TERM`.

**Cost.** One small read before each use of a local job's log.
