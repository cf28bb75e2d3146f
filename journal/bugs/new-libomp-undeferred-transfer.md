# On libomp, a transfer's task with a false `if` clause released its dependents at once

**Found.** By a model-made test of the adapters. A later task overwrote a block that was still being sent, and the peer
received the wrong value with a success at both ends.

**Cause.** Clang compiles such a task to a wait for its dependences and a direct call. The dependences are never
recorded, and nothing waits for the event.

**Fix.** The adapter [sees](../openmp-entry-points.md) the task allocated, its wait and its start. If it is detached
and has dependences, an empty detached task with the same ones is submitted first. `omp_fulfill_event` then fulfils both events.

**Test.** `AConsumerWaitsForTheBlockOfAnUndeferredTask` fails on the old adapter in `adapter.libomp`.

**Wrong guesses.** The first version gave the second event to a transfer in the task's own body, and else fulfilled it as that body
ended. A model-made test passed the event to a child (`AConsumerWaitsForAnUndeferredTaskWhoseChildHasItsEvent`).
Holding the thread, as on libgomp, was not built: a team of one would then never start a queued send. The
wait alone does not tell such a task from a `taskwait depend` after a deferred one.

An `untied` task with a false `if` clause aborts libomp 14 on an assertion, also without Landfall.

**Cost.** On libomp, one more call for each task, two for an undeferred one, and a lock for each event. Not timed.
If a plug-in's host fulfils such a task's event, the adapter does not see it and the stand-in never ends.
`Libomp.EndsAnUndeferredTaskWhoseEventAPlugInsHostFulfils` is expected to fail. That hang is new, and is the price of the right answer.
