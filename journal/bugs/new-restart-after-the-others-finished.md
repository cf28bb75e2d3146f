# A remote restart waited for ranks that had finished

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** Under `run --hosts --restart`, a rank that failed after the others had finished waited out
`join_timeout` at each restart: 20 minutes by default.

**Cause.** With a hosts file, a rank that refuses calls may also be one that has not started yet.

**Fix.** The launcher, which knows, gives such a restart a `join_timeout` of a second. One that is already
waiting when the last of the others finishes still waits its time, once.

**Test.** `RunOnHosts.ARestartDoesNotWaitForRanksThatHaveFinished`. It was seen to fail without the fix.

**Cost.** None.
