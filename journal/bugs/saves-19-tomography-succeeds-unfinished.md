# The tomography example exited with 0 unfinished

**Found** by a model-made test of checkpoints: [saves 19](../finds/saves.md).

**Cause.** A restarted rank that could not join took any `velocity.csv` as proof.

**Fix.** That guess is deleted. `join` itself exits with 0 after the final commit.

**Test.** `Tomography.ARestartedRankSucceedsOnlyIfItsOwnJobHasFinished`, in place of a test that
demanded the guess, and the find's script in `tests/faults/saves`.

**Cost.** None.
