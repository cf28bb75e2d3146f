# The urgent readers inherited a background worker's class

**Found.** By a model-made test without privileges. If a worker of `WorkerClass::background` made
the first channel urgent, as the callback of a new view would, both readers ran in `SCHED_IDLE` for
good. They then wait for every task, and may do so while they hold a receive. A privileged process,
as in every benchmark so far, raises them again and hides it.

**Cause.** `make_urgent` started them on its caller's thread.

**Fix.** A caller whose priority is below the progress threads' leaves the start to the engine. If
that gets no thread, it logs a warning, and the originals still arrive.

**Test.** `UrgentChannels.HaveReadersOfOrdinaryPriorityAlthoughABackgroundWorkerDeclaresThem`.
