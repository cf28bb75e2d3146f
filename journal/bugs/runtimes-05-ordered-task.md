# Under an `OrderedQueue`, a callback's OpenMP task never got a later callback

**Found.** By a model-made test of [the runtimes](../finds/runtimes.md).

**Cause.** The callback kept its turn while it waited in its task group.

**Still open.** [The attempt](../patches/ordered-queue-passes-its-turn.patch) passed the turn on once the callback had
returned and waited for half a millisecond. That mended the hang, but a handler that called a stored `Callback` was
[overtaken by later ones](../finds/teams.md). A wrong order is worse, so it was undone. It would work if every kind of
callback and handler marked its own start. [A patch on top of it](../patches/handlers-suspend-the-scope.patch) does that,
and also aims at `teams/handled_send_fails_the_drain`. No results of it were recorded.

**Test.** `runtimes/openmp_ordered_task_hangs` is expected to fail. `teams/ordered_handler_*` fail with the attempt.

**Wrong guesses.** Neither of these was built. Passing the turn at once would destroy the captures of any
callback after later ones had run. Putting off the destruction needs the closure on the heap, and still a task
group.
