# StarPU transfers swapped or hung across libraries, nodes and threads

**Found.** By a model-made test of the adapters. A send from a library with hidden symbols overtook
an earlier one. A send in one job waited behind a send in another. Two threads that sent one handle
on one tag deadlocked.

**Cause.** The table that keeps the order was a static of an inline function, and its key had the
rank but not the node. Taking a turn and acquiring the handle were two steps, so their orders could
differ.

**Fix.** The table is visible across libraries, and its key has the node. One lock covers both
steps.

**Test.** `StarPu.ASendFromASharedLibraryKeepsItsPlace` failed on the released adapter.
`ABusyHandleHoldsUpNoSendOfAnotherNode` and `TwoThreadsMaySendOneHandleOnOneTag` hung.

**Cost.** Threads submit transfers one at a time.

**Later.** The table is gone, and [the engine keeps the order](new-starpu-plain-post-overtakes.md). The
lock stays.
