# After `finish`, an OpenMP task waited for ever for a callback

**Found.** By a model-made test of the adapters: [find 5](../finds/adapters.md).

**Cause.** The dispatcher stopped at `finish`, and the queue's own thread began only after the region.

**Fix.** That thread runs callbacks from `finish` on.

**Test.** `OpenMpTeam.ATaskMayWaitForACallbackAfterTheFinish`,
`OpenMp.ACallbackRunsWhileEveryWorkerIsHeldBeforeOrAfterTheFinish`.

**Wrong guesses.** I meant to dispatch until the last task had ended. OpenMP tells that only to a thread that
is itself running tasks.

**Cost.** Late callbacks run beside the last tasks.
