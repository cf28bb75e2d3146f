# An urgent get waited behind 50,000 small ones

**Found.** By a model-made test of the store and collectives.

**Cause.** All asks and grants were sent at once, on one tag.

**Fix.** Beyond 512 unconfirmed, they wait in the store by priority.

**Test.** `DeepStore.AnUrgentGetPassesThousandsOfSmallOnes`.

**Wrong guesses.** Holding back only the grants changed nothing: the urgent ask was still queued at
the asker.

**Cost.** A count for each ask and grant. At most 512 small blocks go to one rank in a round trip.
