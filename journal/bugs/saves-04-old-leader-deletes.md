# A retired leader deleted the next job's checkpoint

**Found** by a model-made test of checkpoints: [saves 4](../finds/saves.md).

**Cause.** It listed the folder after its commit, and removed by number.

**Fix.** A leader removes only names from a listing whose newest checkpoint was its own. See [the
design](../one-run-in-a-folder.md).

**Test.** `AtEveryFileOperation.NoConfirmedStepIsLost`, and the find's script in
`tests/faults/saves`.

**Cost.** None of its own.
