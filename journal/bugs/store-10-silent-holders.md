# A get tried each stopped holder in turn

**Found.** By a model-made test of the store and collectives.

**Cause.** Relays were always planned first.

**Fix.** A chunk that a relay has failed to bring comes from the owner.

**Test.** `Swarm.HasTheOwnerSendAChunkThatARelayHasFailedToBring`.

**Cost.** None for a healthy message.
