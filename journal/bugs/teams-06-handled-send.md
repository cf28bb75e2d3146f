# A failed send that a flow graph had handled also failed the drain

**Found.** By a model-made test of [the adapters' fixes](../finds/teams.md).

**Cause.** The successor's cancel dropped the task that was to show that the graph was running.

**Fix.** That task now makes the put itself, and [a failure that was checked is heard](endings-cancelled-graph.md). The first half is
from [a patch](../patches/handlers-suspend-the-scope.patch), with which 0 of 190,014 drains failed.

**Test.** `teams/handled_send_fails_the_drain`, `OneTbbFailedSend.IsHeardByANodeThatChecksItAndThenCancels`.

**Cost.** None.
