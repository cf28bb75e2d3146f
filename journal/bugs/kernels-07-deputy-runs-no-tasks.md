# A team of two hung while its worker was the idle deputy

**Found** by a model-made test of [the adapters](../finds/kernels.md). Release 0.4 is right.

**Cause.** Thread 0 awaited an overdue callback's detached task. The task that would fulfil it was ready, but the only worker waited
for jobs in the dispatcher's place.

**Fix.** While thread 0 awaits a job's tasks, an idle deputy queues its successor behind the ready tasks, and returns. While thread 0
is still inside the job, the deputy stays: that job may be waiting for a callback.

**Test.** `kernels/deputy_runs_no_tasks`.

**Cost.** In that state, one task each millisecond, and a callback waits behind the tasks that are ready.
