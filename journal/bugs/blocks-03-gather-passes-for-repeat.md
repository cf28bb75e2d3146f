# Another gather passed for the repeat of a refused one

**Found.** By a model-made test of the fixes: see ../finds/blocks.md.

**Cause.** Only the first piece and the size were compared.

**Fix.** All pieces and sources are. A copy, or a post whose buffer follows, is never a repeat.

**Test.** `AtTheLimit.APostThatOnlyResemblesTheRefusedOneIsNoRepeat`.

**Wrong guesses.** Ruling out empty buffers too failed `Limit.OnPendingOperationsIsRefusedByName`,
which repeats an empty receive.

**Cost.** None for a healthy message.
