# An old keeper came back and split the job

**Found** by a model-made test of the keeper ([find 1](../finds/keeper.md)).

**Cause.** A keeper that was once sure stayed so, and ranks obeyed any keeper.

**Fix.** Ranks pledge themselves to one keeper, in rising terms. A keeper that learns of a later
term is no longer sure. See [the design](../one-keeper.md).

**Test.** `Keepers.DecideNothingOnceReplacedUntilEveryRankIsBack`,
`keeper/two_keepers_split_the_job`.

**Cost.** One more report when a rank first meets a keeper, and two after a restart.
