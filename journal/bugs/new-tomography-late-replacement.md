# A tomography job failed although its result was complete

**Found.** As a rare failure of `TomographyKills` with a rank killed at the very end.

**Cause.** The replacement looked for the result just before it was written. The others then finished
and left, so its `join` found nobody and threw.

**Fix.** After a failed `join`, the rank looks for the result again.

**Test.** `Tomography.ARankThatJoinsWhileTheOthersFinishSucceeds` failed without the fix.

**Cost.** None.
