# A job that was killed in `finish` left its checkpoint

**Found** by a model-made test of checkpoints: [saves 16](../finds/saves.md).

**Cause.** The removal came after the final commit, when nothing is sure to happen any more.

**Fix.** `finish` commits that the work is done, removes, and only then makes the final commit. A
later view completes it.

**Test.** `AtEveryFileOperation.NoConfirmedStepIsLost`, and the find's script in
`tests/faults/saves`.

**Wrong guesses.** Having whoever learns of the final commit remove the files fails when nobody is
left to learn of it.

**Cost.** One more commit in each job with a folder.
