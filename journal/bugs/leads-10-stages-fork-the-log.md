# Two stages forked the log of a restarted keeper

**Found** by a model-made test of suspected losses ([find 10](../finds/leads.md)).

**Cause.** Each rank copied the whole launch's log, so another stage's entry could take an index
that it knew otherwise.

**Fix.** A rank copies only its own job's entries, and digests are by job. The stored format is the
same.

**Test.** `Keepers.LetAStageBeFoundedBeforeTheyHaveLearnedOfAnother`,
`leads/new_stage_forks_the_log`, `leads/two_stages_fork_the_log`.

**Cost.** Each reader of the log keeps one more copy of it in memory.
