# `finish` left another user's checkpoint

**Found** by a model-made reading of the code: [public 5](../finds/public.md).

**Cause.** Errors of removal were dropped.

**Fix.** As for [saves 17](saves-17-finish-hides-a-failed-removal.md).

**Test.** `ACheckpointWhoseFilesCannotBeDeletedIsNotResumedAfterFinish`, and the find's script in
`tests/faults/public`.

**Cost.** None.
