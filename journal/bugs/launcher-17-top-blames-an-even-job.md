# `top` blamed a rank of an even job with long steps

**Found.** By a model-made test of the operator's tools.

**Cause.** Ranks that waited always or never had no say in whether the time covered a few steps, so
with no others it always did.

**Fix.** The time is too short if no rank shows a few steps, one has not waited, and another has
waited throughout and completed next to nothing.

**Test.** `Readings.WithinOneRanksTurnCoverNoStep`.

**Cost.** Behind a rank whose program hangs, `top --once` takes its full 30 s.
