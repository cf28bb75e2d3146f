# The replacement of a rank that had closed was offered no copies

**Found** by a model-made test of recoveries.

**Cause.** The list of leavers had ranks, and only the next `restore` cleared it.

**Fix.** It names processes.

**Test.** `restarted_leaver_gets_no_copies.sh`, `ARandomHistory`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
