# A replacement got no copies before it had restored

**Found** by a model-made attempt to break the fixes for handovers and dropped `Pending`s.

**Cause.** It answered only from its first `restore` on, and had room only after a collective that the
leaver never joined.

**Fix.** It answers and has room from `join` on. A longer wait would not do, since the replacement
may be waiting in `next_view` for the leaver.

**Test.** `AReplacement.TakesCopiesBeforeItHasCheckpoints`, `*replacement_*.sh`.

**Cost.** Each replacement has one more subscription, and reads how much memory is free. Until it
restores, it may fill a quarter of that, and if it leaves it hands nothing on.

[One rule](../one-rule-for-leaving.md) has since replaced this fix, and its limits.
