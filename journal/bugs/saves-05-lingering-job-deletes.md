# A suspended job woke and deleted its successor's checkpoint

**Found** by a model-made test of checkpoints: [saves 5](../finds/saves.md).

**Cause.** Nothing told a run that another had taken its folder.

**Fix.** A checkpoint has one successor. See [the design](../one-run-in-a-folder.md).

**Test.** `OnlyTheFirstOfTwoRunsToSaveGoesOn`, `ARunSavesNothingOnceAnotherHasFinishedItsWork`,
`AtEveryFileOperation.NoConfirmedStepIsLost`, and the find's script in `tests/faults/saves`.

**Cost.** A run whose checkpoint is deleted by hand cannot tell that from another run's `finish`,
and its saves fail.
