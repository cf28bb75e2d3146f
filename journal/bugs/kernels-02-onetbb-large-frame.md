# A oneTBB callback started inside one with a large frame

**Found** by a model-made test of [kernels](../finds/kernels.md).

**Cause.** oneTBB does not tell where its further stacks lie, and a deep frame with few callers passed for a new stack.

**Fix.** If a running job's frame lies up to a whole stack above, the runner unwinds its callers to see whether that is one of them.

**Test.** `kernels/onetbb_nests_in_a_large_frame`, now also with a frame of over half a stack.

**Wrong guesses.** The distance alone does not tell. Those stacks are neighbours, so a suspended job on the next one is often as near.

**Cost.** One unwinding for each such runner, which needs a suspended task. Not timed.
