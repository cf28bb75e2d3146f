# A full job folder spent all restarts, and failed commits

**Found** by a model-made test of recoveries. The forms under Slurm and at the final commit came from reading.

**Cause.** Only the launcher's own entry waited for room. A replacement failed at once, and so did the Slurm
recipe's record of a failure. A keeper that could not write answered nobody, so ranks got `no_keeper` in 8 s.

**Fix.** Every writer of a running job waits: the replacement until `join_timeout`, the others for two minutes.

**Test.** `nearly_full_folder_spends_all_restarts.sh`, `slurm_restart_outlives_trouble.sh`,
`full_folder_fails_the_last_commit.sh`.

**Cost.** A disk that stays full fails the job later.
