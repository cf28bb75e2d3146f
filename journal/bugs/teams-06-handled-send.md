# A failed send that a flow graph had handled also failed the drain

**Found.** By a model-made test of [the adapters' fixes](../finds/teams.md).

**Cause.** The successor's cancel dropped the task that was to show that the graph was running.

**Fix.** [A failure that was checked is heard](endings-cancelled-graph.md).

**Wrong guesses.** [A patch](../patches/handlers-suspend-the-scope.patch) had that task make the put itself, and 0 of 190,014 drains
failed. But a drain must [wait for the put](solvers-08-drain-and-send-node.md), and so would need a thread in the graph.

**Test.** `teams/handled_send_fails_the_drain`, `OneTbbFailedSend.IsHeardByANodeThatChecksItAndThenCancels`.

**Cost.** None.
