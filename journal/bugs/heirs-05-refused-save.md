# A save during an exit was confirmed although nobody had room for it

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** It ignored the result of its handover.

**Fix.** It fails with `bad_checkpoint`, and the last checkpoint stays.

**Test.** `refused_save_is_confirmed.sh`.

**Cost.** None.
