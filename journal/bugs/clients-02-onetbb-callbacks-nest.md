# oneTBB callbacks started inside each other

**Found.** By a model-made test of the clients: [find 2](../finds/clients.md).

**Cause.** `task_arena::execute` lets a thread take prioritised tasks again.

**Fix.** A runner looks for another on its own stack.

**Test.** `OneTbbStalls.NoCallbackStartsInsideOneThatRunsLoopsForLong`.

**Cost.** One more lock for each runner.
