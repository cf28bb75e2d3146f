# A new process loses each race for the log

**Found by** seed 730008 of `simulate-plane`, a model-made test of whole jobs.

**How it showed.** In a job that committed about once a round trip to the keeper, a new process stayed in `join`.

**Cause.** It read the log until an answer was empty, and none ever was. Had it got further, each offer would have named an index that a commit had just taken.

**Fix.** The keeper says when an answer reaches the log's end. It also takes a `replace` that only ordinary commits have overtaken, since the writer's decision depends on none.
Any other entry, a final commit included, still has the writer decide again.

**Tests.** `keeper/frequent_commits_shut_out_a_replacement`, and `Keepers.LetAReplacementPassOrdinaryCommitsAndNothingElse`.

**Cost.** None. Each read of a remote log that has news takes one round trip less.
