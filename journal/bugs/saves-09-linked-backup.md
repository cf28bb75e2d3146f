# A job deleted the seal of a linked backup

**Found** by a model-made test of checkpoints: [saves 9](../finds/saves.md).

**Cause.** Removal began with `ENTRY/sealed`, through the link.

**Fix.** An entry is renamed and then deleted, and neither follows a link.

**Test.** `NothingIsRemovedThroughALink`, and the find's script in `tests/faults/saves`.

**Cost.** None.
