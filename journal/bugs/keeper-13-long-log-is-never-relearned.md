# A keeper on a slow link never relearned a long log

**Found** by a model-made test of the keeper ([find 13](../finds/keeper.md)).

**Cause.** All ranks sent up to 16 MiB at once, and each call was dropped before it ended.

**Fix.** Pieces of about 128 KiB, each taken from one rank.

**Test.** `Keepers.LearnALongLogInSmallPiecesFromOneRankAtATime`,
`keeper/long_log_is_never_relearned`.

**Cost.** None.
