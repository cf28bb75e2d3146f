# A flow graph dropped failures that no successor took

**Found.** By a model-made test of the clients: [find 5](../finds/clients.md).

**Cause.** The result of `try_put` was ignored.

**Fix.** A send's failure goes to a drain, and a receive's ends the process. A graph that the program has
cancelled still takes failures without running its nodes.

**Test.** `OneTbb.ADrainReportsAFailedSendThatNoNodeOfTheGraphTakes`,
`OneTbbDeathTest.AFailedReceiveThatNoNodeOfTheGraphTakesEndsTheProcess`.

**Cost.** None.
