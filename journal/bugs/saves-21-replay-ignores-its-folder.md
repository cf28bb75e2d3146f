# `replay` ignored a folder under `--checkpoint-every 0`

**Found.** By a model-made test of checkpoints.

**Cause.** The interval alone decided whether checkpoints were used.

**Fix.** A folder that is given is resumed from. The interval only decides about new checkpoints.

**Test.** `Resuming.KeepsItsCheckpointUntilTheReportIsWrittenAndUsesItWithoutTakingMore`.

**Cost.** Such a run needs a keeper, and removes the checkpoint when it is done.
