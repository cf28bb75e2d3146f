# Leavers gave up on a paused heir after 10 s

**Found** by a model-made test of the core.

**Cause.** That time was fixed.

**Fix.** It is `peer_timeout`.

**Test.** `leavers_skip_a_paused_heir.sh`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
