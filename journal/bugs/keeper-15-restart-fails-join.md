# A restart of the keeper failed the founders' `join`

**Found** by a model-made test of the keeper ([find 15](../finds/keeper.md)).

**Cause.** Only spares and replacements started afresh on a new keeper.

**Fix.** Founders do so too.

**Test.** `keeper/keeper_restart_fails_join`.

**Cost.** None.
