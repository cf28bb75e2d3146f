# A waiting `get_all` held a withdrawn block

**Found.** By a model-made test of the store and collectives.

**Cause.** The rank's own block was pinned at its grant.

**Fix.** It is pinned once the get has room. If it is gone by then, the get asks again.

**Test.** `OwnBlock.IsNotHeldByAGetThatStillWaitsForAKeyOrForRoom`.

**Cost.** None for a healthy message.
