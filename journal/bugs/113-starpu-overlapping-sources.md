# Two StarPU receives on one tag swapped their blocks

**Found.** By a model-made test of the adapters. One receive named several sources, and its handle
was still in use.

**Cause.** Receives from several sources had a queue of their own, which was not ordered with the
queues of those sources.

**Fix.** A transfer waits for the last earlier one that named each of its peers. A receive from any
rank names them all.

**Test.** `StarPu.ReceivesWithASourceInCommonKeepTheirOrder` tries all nine pairs of a rank, a set
and any, and failed on the released adapter. `ABusyHandleHoldsUpNoReceiveFromAnotherSource` guards
the other side.

**Wrong guesses.** One queue for each tag would be simpler, but a busy handle would then hold up
other peers, which can deadlock.

**Cost.** A few more allocations for each transfer. Not timed.
