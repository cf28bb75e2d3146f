# A node that was cut off failed a recovered job, from Slurm 23.02

**Found by** a model-made attempt to break the rule that a job which outlives a node gives 0.

**How it showed.** A node lost Slurm and the job, but kept the file server. Its task failed, and recorded that.
The job finished on the other node, and Slurm recorded 137. With Slurm 22.05's `srun` it recorded 0.

**Cause.** In place of `srun`'s 1, the recipe took the highest code that any task had recorded.

**Fix.** Each record names its node, and only those of nodes that the job still has count. The other tasks are
lost, and the job's log says whether that was made up for.

**Test.** `sites/slurm_job_outlives_a_cut_off_node` failed before.
