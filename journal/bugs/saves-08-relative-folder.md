# A relative folder moved with `chdir`

**Found** by a model-made test of checkpoints: [saves 8](../finds/saves.md).

**Cause.** The path was kept as given.

**Fix.** The constructor makes it absolute.

**Test.** `ARelativePathStaysWhereItWas`, and the find's script in `tests/faults/saves`.

**Cost.** None.
