# A leader without the mount restored `fresh`

**Found** by a model-made test of checkpoints: [saves 2](../finds/saves.md).

**Cause.** Only the leader listed the folder.

**Fix.** Every member lists it, and all must find the same newest checkpoint. A fresh start logs the
path.

**Test.** `AllMembersMustSeeTheSameCheckpoint`, which also has a stale copy, and the find's script
in `tests/faults/saves`.

**Cost.** Every member lists the folder twice and reads the seal, once in each view.
