# Under `run --hosts --restart`, ranks that all failed before `join` could never start the job

**Found by.** A model-made test of the launcher, on real processes. The fix for runs that were taken for one job
had caused it.

**How it showed.** Every rank's first ssh failed. Each restart then said "was restarted, but its job has ended",
until none was left. The release ran the job.

**Cause.** Every restart got `LANDFALL_RESTARTED=1`, which forbids starting a job, even if none had formed.

**Fix.** The launcher sets it only once some rank has been through `join`. The rank writes to a named pipe beside
its hosts file, and its keeper then prints a random cue, which the launcher takes out of the errors. The keeper
exits only after that, and the launcher also looks into the unread part of the pipe, so it knows before it restarts
the rank. Status surveys still count, for a rank in a container that lacks the pipe.

**Test.** `RunOnHosts.RanksThatAllFailBeforeJoiningStillStartTheJob`, and in `RemoteRank`,
`StartsNoNewJobIfAllFailJustAfterJoining` and `JoinsAfterAllWereKilledBeforeTheyHadJoined`. Each bug was seen without the fix.

**Wrong guesses.** Trusting ssh's code 255: a connection that drops in mid-job gives it too. Trusting surveys and
deaths by a signal: ranks that all failed within a second of joining started afresh, and a signal before `join` kept
the job from starting.

**Cost.** One more shell for each rank under `--restart`.
