# A file that was truncated during a save crashed the process

**Found** by a model-made test of checkpoints: [saves 15](../finds/saves.md).

**Cause.** The checksum was guarded, and the copy after it was not.

**Fix.** Each piece is copied under the guard, and only the copy is used.

**Test.** `ABlocksFileMayBeTruncatedDuringASave`, and the find's script in `tests/faults/saves`.

**Cost.** None.
