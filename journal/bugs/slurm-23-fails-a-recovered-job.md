# From Slurm 23.02, a job that outlived a node was recorded as failed

**How it showed.** A model-made review of Slurm's source found that `srun` gives 1, in place of its
tasks' status, once a node of the step has failed. Only 22.05 had been tested. With a wrapper that
gives 22.05 this behaviour, a job lost a node, finished, and was recorded with status 1.

**Cause.** The recipe took any status of `srun` but 0 as final.

**Fix.** Each task writes its exit code into its `over-N` mark. If `srun` gives 1 and the job has lost
a node, the highest of those codes stands in for it. The lost tasks are then judged as before. That
also brings back a survivor's own status, which the 1 had hidden.

The recipe exports `SLURM_OOM_KILL_STEP=0` too. From 24.11 a site may have one task's running out of
memory kill the whole step. This is by reading: no Slurm after 22.05 was run.

**Tests.** `sites/slurm_job_outlives_a_node`. `sites/slurm_lost_node_gives_0` now runs with the wrapper.
