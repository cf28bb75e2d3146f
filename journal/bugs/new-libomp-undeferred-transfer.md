# On libomp, a transfer's task with a false `if` clause released its dependents at once

**Found.** By a model-made test of the adapters. A later task overwrote a block that was still being sent, and the peer
received the wrong value with a success at both ends.

**Cause.** Clang compiles such a task to a wait for its dependences and a direct call. The dependences are never
recorded, and nothing waits for the event.

**Fix.** The adapter [sees](../openmp-entry-points.md) the task allocated, its wait, its start and its end. If it is detached
and has dependences, an empty detached task with the same ones is submitted first. The transfer fulfils both events. If no
transfer takes the second, the task's end fulfils it.

**Test.** `AConsumerWaitsForTheBlockOfAnUndeferredTask` fails on the old adapter in `adapter.libomp`.

**Wrong guesses.** Holding the thread, as on libgomp, was not built: a team of one would then never start a queued send. The
wait alone does not tell such a task from a `taskwait depend` after a deferred one.

**Cost.** On libomp, one more call for each task, and three for an undeferred one. Not timed.
