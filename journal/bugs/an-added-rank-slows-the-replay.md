# An added rank slows the replay for good

**Found by** a model-made test of 4,096 ranks on separate machines.

**How it showed.** After one rank was added, the job ran at half speed to its end. The new rank's machine got 100,000 packets a second.

**Cause.** The 64 heaviest parts each gave the added ranks all that they had above the mean, whatever room those had. Every eighth part of the seismic graph is twice as heavy as
the rest, so the one new rank got 28 times a hub's work. The first guess, a little of every rank's work, was wrong. Jobs of 64 ranks had it too.

**Fix.** Parts are cut only to the level that the added ranks can match, and not below the heaviest part that stays whole, since the job waits for that anyway. If that gains
under 6%, nothing moves. An added rank takes all that it has room for from a part, so it works for few.

**Tests.** `Layout.NoAddedRankSlowsAJobOfAnySize` and `Layout.AddedRanksRelieveTheHeaviestParts`, by the dealt loads.

**Cost.** One rank that is added to thousands of equal ones stays idle, until another is lost.
