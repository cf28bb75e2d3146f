# A power cut undid `finish`

**Found** by a model-made test of checkpoints: [saves 18](../finds/saves.md).

**Cause.** No flush followed the removal.

**Fix.** The folder is flushed after each rename, before any file is deleted.

**Test.** `FinishFlushesTheRemovalBeforeItDeletesAFile`, and the find's script in
`tests/faults/saves`.

**Cost.** One flush.
