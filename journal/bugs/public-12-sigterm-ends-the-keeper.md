# SIGTERM to all processes kept ranks from saving

**Found.** By a model-made test of cases from public reports, with `--link`. `scancel --full` was a
known issue.

**Cause.** With shaped links the keeper is a process, which the signal ended. Under Slurm, the
signal goes to the batch script's process group, and `srun` answers it by killing the ranks.

**Fix.** That keeper ignores such signals, and `srun` has a session of its own.

**Test.** tests/faults/public/save_on_sigterm.sh, and
`sigterm_to_every_process_leaves_the_ranks_time_to_save` in tests/slurm/run.

**Cost.** None.
