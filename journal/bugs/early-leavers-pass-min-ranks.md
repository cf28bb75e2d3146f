# Ranks that left with 0 did not count against `--min-ranks`

**Found** by a model-made test of a new user's campaign.

**How it showed.** Two ranks of three called `exit(0)` in the middle of the work, as Fortran's `STOP` does. The job ran on with one
under `--min-ranks 2`, gave 0 and said nothing.

**Cause.** The check of the size counted failures, and not the members of the last view.

**Fix.** It counts the members. Once a view has begun without such a rank, and too few can still come, the supervisor names the rank
and ends the job. Ranks that all exit with 0 ask for no view, so they still give 0.

**Test.** `launcher/early_leavers_pass_min_ranks`, and rows of `JobStatus`. One row had demanded 0 for this, and now demands the
failure. `checkpoints/ranks_leave_one_by_one` ended with one rank under `--min-ranks 3`, and now has 1.

**Cost.** A job that shrinks on purpose needs a lower `--min-ranks`.
