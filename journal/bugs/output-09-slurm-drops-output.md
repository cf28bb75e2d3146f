# Under Slurm, a reset or a lost node dropped the result, with status 0

**Found.** By a model-made test of the Slurm recipe. After one reset, a node's later output was
gone. After any lost node, `srun` got only 10 s for the last output.

**Cause.** A task wrote to `srun`, which gives no proof and never connects again.

**Fix.** The output goes through the agents, and the supervisor writes it. It labels lines as `srun
--label` does.

**Test.** output/slurm_keeps_the_output.sh.

**Cost.** The `--output`, `--error` and `--unbuffered` of `srun` no longer apply to ranks.
