# OpenMP callbacks waited behind thousands of tasks

**Found.** By a model-made test of the adapters: [find 11](../finds/adapters.md).

**Cause.** libgomp queues no task beyond 64 for each thread.

**Fix.** The queue's own thread runs callbacks once none has started for a second.

**Test.** `OpenMp.ACallbackPassesMoreTasksThanTheRuntimeQueues`.

**Cost.** A watchdog thread for each queue. Such a callback's tasks run one at a time.
