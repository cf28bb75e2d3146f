# A combining function that used `parallel_for` deadlocked the allreduce

**Found by** a model-made test of the collectives on oneTBB.

**Cause.** The function ran under the operation's lock. While it waited, its thread took another step of the
same allreduce, which wanted that lock.

**Fix.** The lock is released around the function. Segments that become ready meanwhile are left to the step
that is inside it, so the function is still never entered twice at once.

**Test.** `AStepInsideAnother.RunsWhileTheCombiningFunctionWaits` hangs without the fix.

**Cost.** None. Other steps now go on while the function runs.
