# A restart after the final commit turned a failure into success

**Found.** By a model-made test of the operator's tools. A rank of `replay` could not write its
trace or report. With a named stage, one rank or the Slurm recipe it was restarted, and the job
exited with 0.

A second such test found the same through local ranks of `replay`, and under `--min-ranks` between two
stages (operator 2 and 5).

**Cause.** The restart exits with 0 from inside `join`, and only the last exit counted. `replay` did
not check the write of its report before it deleted its checkpoints.

**Fix.** The status is now [one function](../job-status.md) of the exits and the log. A rank that
fails by itself after the final commit is not restarted. The recipe asks `landfall judge`. `replay`
checks and syncs its report before `finish`, and local ranks wait until their parent has printed it.

**Test.** `JobStatus`, `JobEnd.AFailureAfterTheFinalCommitIsNotRestartedAway`,
`Resuming.KeepsItsCheckpointUntilTheReportIsWrittenAndUsesItWithoutTakingMore`, and
`a_failure_after_the_final_commit_is_not_restarted` in tests/slurm/run.

**Cost.** A script that fails by itself between a final commit and its next `join` is no longer
restarted. If a launcher's own output is lost, the job fails, but `replay` cannot know that and has
deleted its checkpoints.
