# A keeper that stands still holds a retirement back

**Found by** a model-made trace of 256 ranks that lose their keeper's host. No release had it.

**How it showed.** The retirement was due 11.6 s after the loss, and was entered after 18.9.

**Cause.** The copies of a rank that has been silent for 4 s count only 8.7 s after its return. The new keeper had had no core for 3 s, so all ranks seemed to have been silent.

**Fix.** That silence leaves out the keeper's own pauses, and allows for the time that ranks of a large job wait for an answer.

**Test.** `LateRanks.GetNoMoreTimeForAPauseOfTheKeeper`.

**Cost.** Among thousands of ranks, partners that are silent for under 7 s get no extra time.
