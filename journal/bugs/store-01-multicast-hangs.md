# A multicast hung when ranks shared hosts

**Found.** By a model-made test of the store and collectives.

**Cause.** A member that had sent its share still counted as its host's supply, so nobody sent its
neighbour those chunks.

**Fix.** While a member wants a chunk and nothing is under way, the owner sends it. Such a member
also no longer counts as supply.

**Test.** `Swarm.HasATransferUnderWayWhileAnyMemberWantsAChunk`, over 1,000 random layouts.

**Cost.** None for a healthy message.
