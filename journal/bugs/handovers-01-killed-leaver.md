# A member that was killed while it left counted as leaving for good

**Found** by a model-made attempt to break the fixes for handovers and dropped `Pending`s.

**Cause.** Nothing took it off the list of those that wait. Its replacement was offered no image, and
was sent an answer that it never received, for which `close` waited.

**Fix.** The heir watches each leaver with a receive, and forgets it when that fails.

**Test.** `killed_leaver_*.sh`.

**Cost.** One receive for each leaver.

[One rule](../one-rule-for-leaving.md) has since replaced this fix, and its limits.
