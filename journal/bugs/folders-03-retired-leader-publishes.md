# A retired leader woke, and shut out the next job

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** Nothing withdrew an ended view's draft before the next save, so its leader could still
publish it.

**Fix.** The next view's `restore` withdraws it. A job that was paused whole, and never retired, is
a second run like any other: if it saves first, it goes on.

**Test.** `TheNextViewLeavesNoDraftForAnOldLeaderToPublish`.

**Cost.** One allreduce in each view.
