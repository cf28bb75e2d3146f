# Slurm recorded 0 for a job that had lost a node

**Found.** By a model-made test of the operator's work. A node lost power in the last view, before its rank
had written its part.

**Cause.** `srun --no-kill` gives no status for the tasks of a failed node, and a dead task records no
failure.

**Fix.** Each task that succeeds leaves an empty file. If one is missing, each rank whose process left none
counts as a lost host, under the rules of `landfall run`. Without `landfall` on the PATH, any missing mark
fails the job.

**Test.** sites/slurm_lost_node_gives_0.sh and slurm_without_command_gives_0.sh. gates-02 has later repairs.

**Cost.** One empty file for each task. A task that cannot make it for five minutes fails the job.
