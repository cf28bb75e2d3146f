# Held messages used up the limit on operations

**Found.** By a model-made test of the messaging core. A rank that kept 1.1 million messages could
post no receive.

**Cause.** The limit was on all slots of the pool.

**Fix.** The program's posts and the library's have separate stocks of slots.

**Test.** `AtTheLimit.NeitherHeldMessagesNorTheStepsOfACollectiveCount`.

**Cost.** No counter is added. A free slot of one stock does not serve the other.
