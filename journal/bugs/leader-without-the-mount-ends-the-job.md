# A leader whose host lacked the mount called the checkpoint gone

**Found** by a model-made test of saved data.

**How it showed.** Rank 0 of a job with both levels was drained onto a spare that saw the folder empty. All ranks got
`bad_checkpoint`, though the others saw the checkpoint.

**Cause.** Only the leader lists the folder in a save, and its word was taken for proof.

**Fix.** When the leader finds the folder lost, in a save, a `finish` or the look for the start file, all members list it. If any still
sees the run's checkpoint, the hosts differ, and the save is only skipped.

**Cost.** One listing by each member, and only after such an error.

**Test.** `checkpoints/leader_without_the_mount_ends_the_job` fails on 0.6.
