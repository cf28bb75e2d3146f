# 50,000 multicasts revoked their channel

**Found.** By a model-made test of collectives.

**Cause.** Each receive of the root counted against the limit on operations.

**Fix.** Only a collective's guard counts.

**Test.** `AtTheLimit.NeitherHeldMessagesNorTheStepsOfACollectiveCount`.

**Cost.** None. The root still holds an operation for each receiver of each pending multicast.
