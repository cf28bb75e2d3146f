# A job that was failing for a notice took steps after its last save

**Found.** By a model-made test of drains, which failed in CI, and then in four of six runs.

**Cause.** A rank left as planned, and its only spare had just failed, so the job was not yet
closing. The supervisor gave the others 10 s to report a failure. The keeper waits just as long for a
replacement, so a view could begin a moment before the ranks were ended.

**Fix.** If a rank that has left as planned has no remedy, the others get SIGTERM at once, as in a
job that is closing.

**Test.** pool/notice_finds_a_useless_spare.sh, unchanged.

**Cost.** None.
