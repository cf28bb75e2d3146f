# `status` guessed the addresses of a job on hosts

**Found.** By a model-made test of the operator's tools. It showed another job, or said that a
running one had ended. The launcher's own survey missed a stopped rank.

**Cause.** It took the hosts file of the launch, and its own ports.

**Fix.** The launcher keeps the list in the job folder up to date, with each rank's present host and
the port that the log gives.

**Test.** `status_of_another_job.sh`, `status_wrong_ports.sh`, `status_loses_moved_job.sh` and
`stopped_rank_never_replaced.sh` in tests/faults/launcher.

**Cost.** One small write for each change of the ranks. A call still names no job, so one with the
same secret file that takes a dead rank's port would be shown in its place.
