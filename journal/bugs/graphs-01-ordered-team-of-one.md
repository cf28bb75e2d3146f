# A team of one put off the tasks of ordered callbacks

**Found** by a model-made test of the adapters' last fixes.

**Cause.** Where thread 0 awaits tasks, a batch of ordered callbacks shared one task group. Their tasks ran after the batch, and gave a wrong sum.

**Fix.** A team of one gives each callback its own group.

**Test.** `graphs/ordered_team_of_one_defers_tasks`.

**Cost.** One task and one group for each such callback. Not timed.
