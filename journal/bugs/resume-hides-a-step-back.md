# A resume went back to the folder's checkpoint, and did not tell the program

**Found** by a model-made campaign, in 2 of 800 jobs. They kept both levels, lost all ranks, and resumed. `restore` gave a step
older than the last confirmed one, without `has_fallen_back`. Had no save reached the folder, it would have given `fresh`.

**Cause.** A resume is a new stage, whose part of the log has no commit. So its ranks could not tell it from a new run.

**Fix.** `join` notes whether it resumes a stage that had committed. The first `restore` then takes that checkpoint for lost from
memory, as after the loss of both copies of a part. The members agree on this, since a founder need not have read the log.

**Cost.** One more reduction in the first `restore` of a job with both levels.

**Test.** `checkpoints/resume_hides_a_step_back` failed before.
