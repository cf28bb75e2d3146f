# A true `--dead` brings an older view back (open)

**Found** by a model-made test of standby keepers.

**Cause.** The ranks that are declared dead had gone on without the survivors.

**Fix.** None is possible without giving up more. See [the
proof](../one-keeper.md#what-no-rule-can-do).

**Test.** `dead_word_revives_older_view.sh`, which is expected to fail, and the model's
`RESTART_VOUCHES`.
