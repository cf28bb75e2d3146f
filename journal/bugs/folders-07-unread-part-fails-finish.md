# A part that only a viewer reads failed `finish` after a kill

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** The fix of public 3 took every part that was not restored for one that the program does
not know.

**Fix.** A job knows what it has saved itself, unless it has shrunk since. A later or smaller job
must still restore the part.

**Test.** `AJobThatHasKeptItsSizeNeedNotRestoreAllThatItHasSaved`.

**Cost.** None.
