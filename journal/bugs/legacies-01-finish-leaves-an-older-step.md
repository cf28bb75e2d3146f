# `finish` deleted the newest checkpoint and left an older one

**Found** by a model-made test of checkpoints.

**Cause.** The fix of sites 6 kept an entry whose seal is unreadable, and `finish` went on past it.

**Fix.** It fails before it removes the newest.

**Test.** `finish_leaves_an_older_step.sh`.

**Cost.** None.
