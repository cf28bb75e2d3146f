# A second run deleted the first one's checkpoint

**Found** by a model-made test of suspected losses: [leads 6](../finds/leads.md).

**Cause.** The subject was checked only at the start, and removal went by number.

**Fix.** Every save and `finish` checks that the newest checkpoint is its own. See [the
design](../one-run-in-a-folder.md).

**Test.** `ARunWithAnotherSubjectChangesNothingAlthoughItCameFirst`,
`ARunThatHasSavedNeverTakesAnotherRunsCheckpoint`, and the find's script in `tests/faults/leads`.

**Wrong guesses.** Claiming the folder in `restore` would shut out a running job whenever somebody
only looks at its checkpoint.

**Cost.** Four listings by the leader, and four more allreduces in all, for each save.
