# A commit ended up to 16.5 s after a cut

**Found** by a model-made test of the keeper's new rules.

**Cause.** The new wait for every member lasted until the keeper had retired the lost, or had said
that it could not.

**Fix.** The commit fails with `peer_lost` and an unknown outcome 1.8 s after the loss.

**Test.** The scripts `commit_outlives_a_cut` and `commit_outlives_paused_members`.

**Cost.** None.
