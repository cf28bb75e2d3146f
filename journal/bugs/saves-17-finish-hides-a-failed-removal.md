# `finish` succeeded although a checkpoint stayed

**Found** by a model-made test of checkpoints: [saves 17](../finds/saves.md).

**Cause.** Errors of removal were dropped.

**Fix.** Renaming an entry needs only the right to the folder, and ends it as a checkpoint. If even
that fails, so does `finish`, and the newest stays.

**Test.** `ACheckpointWhoseFilesCannotBeDeletedIsNotResumedAfterFinish`,
`FinishFailsWhileACheckpointIsLeftAndThatIsTheNewest`, and the find's script in
`tests/faults/saves`.

**Cost.** None.
