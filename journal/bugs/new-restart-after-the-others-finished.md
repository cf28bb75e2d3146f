# A remote restart waited for ranks that had finished

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** Under `run --hosts --restart`, a rank that failed after the others had finished waited out
`join_timeout` at each restart: 20 minutes by default.

**Cause.** With a hosts file, a rank that refuses calls may also be one that has not started yet.

**Fix.** The launcher, which knows, gives such a restart a `join_timeout` of a second. Any other restart is
told that the job has started, so it gives up once all ranks have refused its calls for `peer_timeout`.

**Test.** `RunOnHosts.ARestartDoesNotWaitForRanksThatHaveFinished` and
`RemoteRank.ThatFailsBesideAnotherAfterTheJobHasClosedWaitsForNoTimeout`. Both were seen to fail without the fix.

**Cost.** A firewall that refuses all of a restart's calls for `peer_timeout` uses up that restart, as with a job folder.
