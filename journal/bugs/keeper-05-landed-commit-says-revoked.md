# A commit that took effect was answered `revoked`

**Found** by a model-made test of the keeper ([find 5](../finds/keeper.md)).

**Cause.** Only the last two commits were remembered.

**Fix.** Each view's highest commit is kept.

**Test.** `Keepers.LetARankFindItsCommitManyViewsLater`, `keeper/landed_commit_says_revoked`.

**Cost.** A few bytes for each view.
