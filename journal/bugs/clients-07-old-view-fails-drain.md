# A collective of an old view failed a drain in the next

**Found.** By a model-made test of the clients.

**Cause.** Its hold did not know its channel.

**Fix.** It does, and the next view excuses it.

**Test.** The drain in `GroupOfAnyRanks.HasTheMembersOfAViewThatHasShrunk`.

**Cost.** None for a healthy message.
