# A save with no blocks stopped all later saves

**Found** by a model-made test of checkpoints: [saves 10](../finds/saves.md).

**Cause.** Only a part's writer made the entry, and each later save first repeated the seal that had
failed.

**Fix.** The leader makes the draft. A failed save in a folder leaves nothing to repeat.

**Test.** `AnyPartsMayBeEmpty`, and the find's script in `tests/faults/saves`.

**Cost.** None.
