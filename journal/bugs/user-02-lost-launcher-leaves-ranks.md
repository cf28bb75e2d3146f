# Ranks outlived a launcher whose host was lost

**Found.** By a model-made test on hosts with a real sshd. They kept the ports from the next job.

**Cause.** Only the end of its input ended a rank.

**Fix.** A rank's host ends it after 30 s without [a pulse](user-01-short-outage-ends-the-job.md).

**Test.** `Silence.OfTheLauncherHasAHostEndItsRanks`.

**Cost.** A launcher that is stopped for 30 s loses its job.
