# A job that had resumed and finished gave 1 for a rank that it had left out

**Found** by a model-made test of checkpoints and drains.

**How it showed.** A rank was drained, and all others died before the next view. The job resumed, did all its work, and said that it
had never made up for that rank.

**Cause.** The status looked for a later view only in the stage in which the rank had ended, and a resume is a new stage.

**Fix.** A view of a resume makes up for every ending before it.

**Test.** `launcher/resumed_job_fails_for_a_left_out_rank`, and rows of `JobStatus`.

**Cost.** None.
