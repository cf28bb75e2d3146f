# Gets made their owner grow without bound

**Found.** By a model-made test of the store and collectives.

**Cause.** Every `Join` came at once, and each block kept a plan of over 1 KB until it was
withdrawn.

**Fix.** A rank joins 128 editions of an owner at a time. An owner keeps the plans of small blocks
only up to 16,384.

**Test.** `DeepStore.AnOwnerHasFewTransfersUnderWayToOneRank`. The script's owner grew by 28 MiB in
place of 700.

**Cost.** An entry in a map for each fetch, and at most 128 fetches from one owner in flight.
