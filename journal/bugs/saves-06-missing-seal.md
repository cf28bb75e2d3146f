# A copy without its seal restored `fresh`

**Found** by a model-made test of checkpoints: [saves 6](../finds/saves.md).

**Cause.** An entry with no seal was taken for a save that had been cut short.

**Fix.** A draft has the number 0 until it is whole, so a numbered entry with no seal is damage. In
a folder of 0.4, it is a draft only if its number follows the newest sealed one.

**Test.** `AMissingOrDamagedSealIsNamedAndTheJobMayStartAgain`,
`AMissingSealNeverGivesTheCheckpointBefore`, `ASealThatIsMissingFromTheLastReleasesFolderIsNamed`,
and the find's script in `tests/faults/saves`.

**Wrong guesses.** The sequence number alone cannot show it: a first checkpoint with no seal looks
like a first save that was killed.

**Cost.** The layout has version 2. What 0.4 left when it was killed in the middle of `finish` now
gives an error.
