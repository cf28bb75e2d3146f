# A later job went back behind what `restore` had given

**Found** by a model-made test of checkpoints: [saves 7](../finds/saves.md).

**Cause.** The commit came before the seal, and `restore` followed the log.

**Fix.** The checkpoint is published before the commit, and `restore` takes it from the folder,
which it flushes.

**Test.** `AtEveryFileOperation.NoConfirmedStepIsLost`, and the find's script in
`tests/faults/saves`.

**Wrong guesses.** Sealing in `restore` was the first idea. But another run may have withdrawn the
draft by then, and the log would name a checkpoint that never existed.

**Cost.** One flush of the folder in each view.
