# A late founder began its copy of the log with the wrong roster

**Found** by seed 7012851 of `simulate-plane`. Rank 0 crashed while it gave out the roster. One rank then got `no_keeper` for good,
and no view began. A launcher's job could meet this too.

**Cause.** A founder that has missed the roster gets one from any running rank, which answers with the present holders. The founder
made its own `found` entry of those, so its copy was no beginning of the keeper's log.

**Fix.** A founder whose roster shows a change reads the log, and takes its copy from there.

**Test.** `AWholeJob.TakesInAFounderWhoseRosterHadChangedAlready`, which fails without the fix.
