# A rank that was lost while `finish` cleared the folder gave status 0

**Found by** a model-made test that sent signals at random to the ranks and agents of a program that prints its results after
`finish`. It showed in 2 of about 600 jobs, whose checkpoints had a few bytes. A large checkpoint takes far longer to delete.

**How it showed.** The rank was restarted, all ranks got `finished` in the next view, and the job gave 0. That rank's result was
missing, and so was the checkpoint. It is [an earlier bug](rank-lost-after-the-final-commit.md), a moment sooner.

**Cause.** With a folder, `finish` commits that the work is done, deletes the checkpoints, and only then makes the final commit.
The status took any view that began before the final commit as making up for a lost rank. But one that begins after the first of
those commits restores nothing.

**Fix.** Such a view no longer counts as one that did work. The rank is still restarted, so the folder is still cleared.

**Options.** Nothing shows whether a program has results left to write, so it is a false success for some programs or a false
failure for others. Making the final commit first would fail the same jobs, and [leave their checkpoints](saves-16-finished-job-leaves-a-checkpoint.md) too.

**Cost.** A program that wrote its results before `finish` now also fails if it is killed during the deletion, as it did a moment later.

**Left.** A launcher of your own that restarts the rank sees only the new process, which gets `finished`. That was [mended later](restart-hides-a-loss-in-finish.md).

**Tests.** `JobStatus.IsZeroOnlyIfEveryFailureWasMadeUpFor`, and `checkpoints/finished_job_leaves_checkpoint`, which used to demand the 0.
