# On a shared core, oneTBB's waiting threads were never found to wait

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** A thread that yields to a busy neighbour gets too few ticks to be judged by.

**Fix.** Turns of a few microseconds count as spinning too.

**Test.** `tests/faults/runtimes/onetbb_priority_node_on_shared_cores.sh`.

**Cost.** Two more files are read for each thread in a survey.

**Undone.** This is open again. Two model-made tests in a row found callbacks that were only slow, yet passed
for waiting ([runtimes](../finds/runtimes.md), [endings](../finds/endings.md)). Another then ran inside them or
under their thread's index, which gave wrong sums in programs that 0.4 ran rightly. That is worse than the hang.
The attempt and its tests are in [onetbb-spare-threads.patch](../patches/onetbb-spare-threads.patch).
