# A keeper that was killed while busy left no legacy

**Found** by a model-made test of all kinds of request in one job.

**Cause.** A process that dies with a report unread resets that hotline, and a reset proves nothing
about the last notice.

**Fix.** Each rank keeps a second hotline, on which it sends nothing. Taking a reset for an end
would be unsafe, since a rebooted host sends one too.

**Test.** `ViewFaults.AKeeperThatDiesWithReportsUnreadIsSeenToEnd`.

**Cost.** With `landfall keeper`, one more idle connection for each rank.
