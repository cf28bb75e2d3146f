# An allreduce with a bad buffer killed the rank that combined

**Found.** By a model-made test of the clients, with a read-only mapping on the root.

**Cause.** A worker combined in place, in the program's buffer.

**Fix.** The kernel copies each segment out of that buffer and back, and the combining is done in between.

**Test.** `BadBuffer.FailsAnAllreduceOnTheRankThatCombines` dies of a signal without the fix.

**Cost.** Two more copies on each rank that has children. 15 segments are in flight and not 16, which keeps the scratch memory
within 8 MiB. On two ranks, 16 MiB took 12.7, 10.3 and 11.7 ms before, and 12.0, 10.7 and 11.8 ms after.
