# oneTBB callbacks stopped once each stack was half used

**Found.** By a model-made test of the adapters: [find 9](../finds/adapters.md).

**Cause.** Only callbacks could unwind those stacks, and none was started there.

**Fix.** After a second the runner suspends itself, so that oneTBB gives its thread a new stack. Jobs then
start one at a time.

**Test.** `OneTbbStalls.StacksHaveRoomForManyWaitingTasksThatCallbacksSpawn`.

**Cost.** A watchdog thread for each queue, and one more task and lock for each runner.
