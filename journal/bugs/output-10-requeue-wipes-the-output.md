# A requeue wiped the output so far

**Found.** By a model-made test of the Slurm recipe. A job that resumed had only the second half of
its lines.

**Cause.** Slurm truncates the file by default.

**Fix.** The recipe has `--open-mode=append`.

**Test.** output/slurm_requeue_keeps_the_output.sh.

**Cost.** None.
