# SIGTERM to half of the hosts left the job with no supervisor

**Found** by a model-made test of drains. Two of four hosts had a notice together, and one had the supervisor. In about 3 of 260
tries nobody was elected, and the other two ended their ranks.

**Cause.** A leaving agent gave up its vote when it sent its resignation. If that supervisor had just ended, no record had it, and
the agent counted against every candidate.

**Fix.** Resignation is no longer a third kind of vote, in the code or the model. A leaver asks to be dropped, and votes until the
supervisor says that a settled record does without it. Its own copy of that record is not enough, since it may be the only one. A
candidate that finds no majority now fetches a newer ledger too, which may have fewer voters.

**Cost.** A leaving agent waits for two records, or up to 10 s if it has no supervisor, in place of 5.

**Test.** `launcher/leavers_vote_until_they_are_dropped`.
