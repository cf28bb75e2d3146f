# Under `run --hosts --restart`, ranks that all failed before `join` could never start the job

**Found by.** A model-made test of the launcher, on real processes. The fix for runs that were taken for one job
had caused it.

**How it showed.** Every rank's first ssh failed. Each restart then said "was restarted, but its job has ended",
until none was left. The release ran the job.

**Cause.** Every restart got `LANDFALL_RESTARTED=1`, which forbids starting a job, even if none had formed.

**Fix.** The launcher sets it only once a status survey has found a running rank, or a signal has ended a rank.
The second covers a crash that comes before the first survey.

**Test.** `RunOnHosts.RanksThatAllFailBeforeJoiningStillStartTheJob`, which was seen to fail without the fix.
`RunOnHosts.ARestartIsToldSoOnceTheJobHasBeenSeenToRun` guards the other side.
`RunOnHosts.ARestartIsToldSoAndEvictsUnderTheLaunchersOwnId` asserted the bug: its rank, which never joins, now
ends by a signal instead of an exit code.

**Wrong guesses.** Trusting ssh's code 255. A connection that drops in mid-job gives it too, and a program can
fail before `join` with any code.

**Cost.** The launcher's knowledge is not exact. Ranks that all join and exit with an error before any survey has
reached one start afresh, as in the release. Once a signal has ended a rank, ranks that all fail before `join` are
still refused. An exact rule needs each rank to tell the launcher that it has joined.
