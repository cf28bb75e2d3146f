# A backup that was restored under a running keeper left a gap in the log

**Found** by a model-made test of the operator's tools.

**Cause.** The keeper only ever looked past the end of its log.

**Fix.** It remembers the entries, and puts them back if the first or the last is missing and the
folder is still this job's.

**Test.** `LogInAFolder.GetsBackWhatItLosesUnlessAnotherJobHasIt`,
`operator/restored_job_folder_stays_old`.

**Cost.** Four looks at the folder every 250 ms, one for each entry, and a copy of the log in the
keeper.
