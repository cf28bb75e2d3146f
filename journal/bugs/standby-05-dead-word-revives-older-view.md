# A true `--dead` brought an older view back

**Found** by a model-made test of standby keepers.

**Cause.** The ranks that are declared dead had gone on without the survivors. The same happened at an
old keeper that was still sure, when its anchors had gone on with another and then died.

**Fix.** [No keeper can tell](../one-keeper.md#what-no-rule-can-do), so it now refuses. `--dead` says only
that a process will pledge itself to nobody else. To do without its pledge, the operator must also state
the last commit, with `--last-commit`, and that must be the log's.

**Test.** `dead_word_revives_older_view.sh`, `dead_word_revives_old_keeper.sh`,
`Keepers.BringNoOlderViewBackOnTheWordThatRanksAreDead`, and the model's `RESTART_VOUCHES`.

**Wrong guesses.** We had thought it unfixable, since we took the operator's word to be the same in both
runs. Letting `--dead` do in a job with a folder was rejected: a copy from the moment of the cut looks whole.

**Cost.** The operator has one more thing to check, and must end the job if that is not possible. A false
statement still loses the later commits.
