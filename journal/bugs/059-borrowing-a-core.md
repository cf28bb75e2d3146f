# Borrowing a core kept schedulers from ending, and slowed lockstep programs

**Found.** By model-made stress tests with a scheduler that waits for an empty queue, and with
OpenMP and oneTBB in lockstep.

**Cause.** While tiles flowed, a job that slept was always queued or running. A scheduler cannot
tell it from work, and the node cannot tell whether the program needs that worker.

**Fix.** The mechanism is removed. `Job::sleeps` and `ProgressUsage::borrowed` remain, always false
and zero, so that programs which the manual told to use them still compile. The tests of the loan
and of its policy went with it.

**Test.** `SerialBusyWorkers.GetNoJobThatSleepsAndNoPushFromAConfinedThread` failed on the released
library.

**Cost.** With a busy worker on every core, records under tiles wait for the kernel's tick again.
[The design's own entry](../borrowing-a-core.md) measured 2.5 to 2.8 ms at p99 without a loan,
against 0.15 to 0.19 with one. Three alternating runs before and after these fixes, on a 32-core
virtual machine that ran nothing else: a record's p99 in `landfall bench tiles --case 1x10g` was
0.72 to 0.85 ms before, and 0.51 to 0.69 after. On a busier host, with an earlier form of the fixes,
it was 1.6 to 2.8 ms before and 2.2 to 2.6 after.
