# A damaged seal stopped all saves

**Found** by a model-made test of checkpoints: [saves 12](../finds/saves.md).

**Cause.** `restore` failed before it had opened the view for saves.

**Fix.** Damage leaves saves possible. Another subject, a later format or an unreadable seal does
not, since that checkpoint may be sound.

**Test.** `AMissingOrDamagedSealIsNamedAndTheJobMayStartAgain`, and the find's script in
`tests/faults/saves`.

**Cost.** None.
