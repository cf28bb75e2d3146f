# A queued `save` dropped the committed checkpoint

**Found** by a model-made test of checkpoints.

**Cause.** The view ended in a save's last agreement, which one member had passed before it
committed. The others' next save dropped those images before it found that the view had ended.
Release 0.4 does so too.

**Fix.** Nothing is dropped until all members have met in the new save.

**Test.** `queued_save_drops_the_committed_one.sh`.

**Cost.** None.
