# With the user's own `LANDFALL_JOB_ID`, one dropped ssh connection ended the job

**Found by.** A model-made test of the launcher, on real processes. The fix that stops evictions had caused it.

**How it showed.** An ssh client died, and its host noticed 12 s later. All ten restarts were refused with "still
running". The release needed one.

**Cause.** Under the user's id no restart got `LANDFALL_EVICT=1`, since the rank's holder might be another job's.

**Fix.** A rank's restarts get it once its connection has failed: the remote start exited with 255, or a signal ended it.
The ranks of a second job, which are refused and exit with an error, still evict nobody.

**Test.** `RunOnHosts.ARestartEvictsUnderTheUsersIdOnceItsConnectionHasFailed`, which was seen to fail without the fix.

**Wrong guesses.** None.

**Cost.** A second job with the same id, secret and ports can evict a rank of the first if its own connection fails.
