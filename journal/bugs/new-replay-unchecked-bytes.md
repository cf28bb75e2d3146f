# `replay` did not compare bytes 8 to 15 of a block

**Found.** By a model-made test of the operator's tools, which flipped one bit of a block that waited
for its consumer. Both ranks exited with 0.

**Cause.** Those bytes hold the time at which the producer ended. The pattern is written before that
time is known, so its key left them out.

**Fix.** The time is followed by its hash, which the first consumer compares. Digests are unchanged.

**Test.** `Replay.AWrongByteFailsEveryRank` now tries both ends of each field. It failed for bytes 8
and 15 without the fix.

**Cost.** None. Ranks of this version and an earlier one could not form a job anyway.
