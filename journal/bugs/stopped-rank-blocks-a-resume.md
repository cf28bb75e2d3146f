# One stopped rank kept a job from resuming from its folder

**Found by** a model-made test of the fixes for last copies and fresh starts. [An earlier fix](cut-in-a-pause-kills-the-stopped.md) had caused it.

**How it showed.** One of four ranks was stopped. The others exited when they lost it, and their restarts waited in `join` for good. 0.6 resumed.

**Cause.** A stopped rank was killed only while a member ran, and no restart is one. The rule did not ask whether anything was at stake.

**Fix.** In a job that can resume, a stopped rank is also killed once the view has ended and the last commit is not in memory. With both
levels it may be, so there a member must have exited for a lost peer during the stop, which a pause of the whole job rules out. The rank then
gets the 30 s of a last copy. The commit 0 no longer counts as a checkpoint.

**Tests.** `keeper/stopped_rank_blocks_a_resume` and `keeper/stopped_rank_blocks_a_resume_with_both_levels`.

**Cost.** If a rank of a job with only a folder crashes while the whole job is paused, the others are killed and the job resumes. With both
levels, the job still waits for a stopped rank if all others are killed by signals. A supervisor that takes over has not seen the exits.
