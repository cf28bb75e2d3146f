# On a shared core, oneTBB's waiting threads were never found to wait

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** A thread that yields to a busy neighbour gets too few ticks to be judged by.

**Fix.** Turns of a few microseconds count as spinning too.

**Test.** `tests/faults/runtimes/onetbb_priority_node_on_shared_cores.sh`.

**Cost.** Two more files are read for each thread in a survey.
