# A handler's OpenMP tasks read freed captures

**Found.** By a model-made test of [solvers](../finds/solvers.md).

**Cause.** A handler is a `std::function`, which no `CallScope` heard of.

**Fix.** Handlers of messages and offers are [kept as callbacks are](../closures-without-a-wait.md).

**Test.** `solvers/handlers_tasks_lose_captures`.

**Cost.** One allocation for each handler.
