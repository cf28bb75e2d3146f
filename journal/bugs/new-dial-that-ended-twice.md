# A dial ended twice

**Found by** a model-made random history with one-way cuts.

**How it showed.** After a cut of 1.8 s the receiver of a tile aborted. Without assertions its later tiles hung.

**Cause.** A rival that was slow to connect is accepted before it has knocked, since `TCP_DEFER_ACCEPT` runs out. Its challenge
could then be read before it was known to be connected. That counted as one step, so it finished without ending its first dial.

**Fix.** A rival that has its challenge always waits to see whether it has overtaken. The simulator's listeners now hand over
some callers early too.

**Test.** `Calls.EndOnceAlthoughARivalIsChallengedBeforeItKnocks`, which aborts on the old code.

**Cost.** None.
