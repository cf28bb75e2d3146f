# The remedy for a late keeper did nothing, or retired a healthy replacement

**Found** by [a model-made test](../finds/copies.md) of the fix for late keepers: its finds 5 and 6.

**Cause.** `retire` acted on the rank's present process, and did not ask whether the keeper still waited.

**Fix.** If the keeper lacks only a rank's founder, `--dead` speaks of that alone. It fails, and names
`--last-commit`, until the keeper has what it needs.

**Test.** `moved_founder_stalls_late_keeper.sh`, `dead_word_leaves_late_keeper_unsure.sh`.

**Cost.** Two calls.
