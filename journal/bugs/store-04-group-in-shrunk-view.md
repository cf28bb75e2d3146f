# A group in a shrunk view waited for the dead rank

**Found.** By a model-made test of the store and collectives.

**Cause.** `Sources::any()` became all of the job's ranks.

**Fix.** A group resolves it once, when it is made, to the members of the newest view.

**Test.** `GroupOfAnyRanks.HasTheMembersOfAViewThatHasShrunk`.

**Cost.** None for a healthy message.
