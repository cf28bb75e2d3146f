# `close` waited for each member in turn behind a link that drops large packets

**Found** by a model-made test of the core.

**Cause.** Each transfer had a timeout of its own.

**Fix.** One time runs from the last progress of any image.

**Test.** `close_waits_for_each_member_in_turn.sh`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
