# A rebooted keeper brought an older view back

**Found** by a model-made test of suspected losses ([find 1](../finds/leads.md)).

**Cause.** The keeper went on with its own host alone, so one host had the whole tail of the log.
Afterwards a restarted process, which knew nothing, vouched for its rank.

**Fix.** A keeper that can be replaced settles nothing without a rank on another host, and an unsure
keeper admits no replacement. See [the design](../one-keeper.md).

**Test.** `Keepers.DoNotGoOnWithTheirOwnHostAloneAndSoAreReplacedWithoutIt`,
`.ThatShrinkToTheirOwnHostStepByStepBringNoOlderViewBack`, and both `leads/rebooted_keeper_*`.

**Cost.** If two or more other hosts all fall silent at once, the keeper's host waits for `landfall
retire --dead`. After a silent keeper, restarting a dead rank of another host no longer makes the
next one sure.
