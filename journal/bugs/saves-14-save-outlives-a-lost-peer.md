# A save went on for 20 s after a peer was lost

**Found** by a model-made test of checkpoints: [saves 14](../finds/saves.md).

**Cause.** The loop that wrote never looked at the view.

**Fix.** A standing receive tells of the end of the view, and the work stops between two pieces of 1
MiB.

**Test.** `WithAHungDisk.*`, and the find's script in `tests/faults/saves`.

**Cost.** One pending receive in each view.
