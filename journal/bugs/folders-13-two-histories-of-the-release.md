# Merged backups of two jobs of 0.4 passed for one job's

**Found** by a model-made reading of the new rules for checkpoints.

**Cause.** 0.4 wrote no history, and its 0 passed to all successors. The higher number was restored,
and the other checkpoint deleted as outdated.

**Fix.** Such a checkpoint's nonce stands for its history. Older ones count as the same job's only if
no number is missing up to it, as after a kill.

**Test.** `BackupsOfTwoHistoriesOfTheLastReleaseAreRefusedAndKept`.

**Cost.** Backups of one job of 0.4 that have piled up in one folder are refused too, until all but
one are removed. Two jobs with adjacent numbers still pass for one: that is just what a kill after a
seal leaves, which must open.
