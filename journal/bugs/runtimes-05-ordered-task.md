# Under an `OrderedQueue`, a callback's OpenMP task never got a later callback

**Found.** By a model-made test of [the runtimes](../finds/runtimes.md).

**Cause.** The callback kept its turn while it waited in its task group.

**Fix.** It [no longer waits](../closures-without-a-wait.md). Each ordered callback has a group of its own, so one without tasks
is still destroyed before the next starts.

**Test.** `runtimes/openmp_ordered_task_hangs`, `teams/ordered_waits_hang` and
`OpenMp.AClosureWithoutTasksEndsBeforeTheNextOrderedCallback`.

**Wrong guesses.** [One attempt](../patches/ordered-queue-passes-its-turn.patch) passed the turn on during the wait. A handler
that called a stored `Callback` was then [overtaken](../finds/teams.md). With [a patch for
that](../patches/handlers-suspend-the-scope.patch), it mended only the first script.

**Cost.** A callback that leaves tasks is destroyed out of turn.
