# A retirement was never heard

**Found** by a model-made test of the keeper ([find 6](../finds/keeper.md)).

**Cause.** The news was offered for 2 s and then dropped, and the command did not look at the
outcome.

**Fix.** The keeper goes on until a rank answers, and calls the retired too. The command fails if it
has told nobody.

**Test.** `keeper/retirement_is_never_heard`, `Retire.IsHeardOnceTheKeeperReachesTheRanksAgain`,
`Retire.OfAllRanksIsHeardByThem`.

**Cost.** Up to 32 calls every 2 s for a job whose ranks have all vanished.
