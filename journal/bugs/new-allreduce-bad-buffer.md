# An allreduce with a bad buffer killed the rank that combined

**Found.** By a model-made test of the clients, with a read-only mapping on the root.

**Cause.** A worker combined in place, in the program's buffer.

**Fix.** The kernel copies each segment out of that buffer and back, and the combining is done in between.

**Test.** `BadBuffer.FailsAnAllreduceOnTheRankThatCombines` dies of a signal without the fix.

**Cost.** Two more copies on each rank that has children. 15 segments are in flight and not 16, which keeps the scratch memory
within 8 MiB.
