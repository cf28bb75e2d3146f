# A stopped process held a finished Slurm job

**Found.** By a model-made test of the operator's tools. A spare had taken its rank.

**Cause.** Nothing ended a retired process.

**Fix.** Each task leaves a file with its process's life when it ends. Once all that hold a rank
have, and the idle spares have had time to exit, `landfall judge step` kills the step.

**Test.** `a_stopped_process_that_has_lost_its_rank_does_not_hold_the_job` in tests/slurm/run.

**Wrong guesses.** Counting the tasks that have ended would be simpler, but a retired process that
exits would count too, and a rank that still works would be killed.

**Cost.** One more reader of the log, on the batch host.
