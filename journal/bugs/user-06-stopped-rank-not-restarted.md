# A stopped rank on a healthy host was never restarted

**Found.** By a model-made test on hosts with a real sshd. It was left out, or moved to a spare.

**Cause.** The keeper retires a stopped rank before the launcher's survey has proof, and any
retirement counted as the loss of the host.

**Fix.** A host's pulse says whether the rank is stopped. If it is, the host is not lost. The same
word lets the launcher end stopped ranks that have outlived all others.

**Test.** `Recovering.RestartsAStoppedRankOnAHostThatSaysSo` and
`JobEnd.AStoppedRankThatOutlivesAllOthersHasFailed`. An older test took a stopped rank for a lost
host, and now also drops the pulses.

**Cost.** None.
