# `finish` deleted the checkpoint of a result that was never written

**Found.** By a model-made test of a campaign. With a full disk under the output, local, detached
and Slurm jobs all lost both. Slurm recorded 0.

**Cause.** The gate waited for output to arrive, and not to be written. Four places made a keeper's
settings, and two had no gate.

**Fix.** One function makes the settings. The gate waits for the write and a sync, and ends the job
if either fails. `finish` also flushes the rank's own `stdout`, and syncs it if it is a file.

**Test.** output/lost_result_keeps_the_checkpoint.sh and output/slurm_keeps_the_output.sh.

**Cost.** `finish` waits while nobody reads the output. launcher/held_output_holds_final_commit.sh
demanded the opposite, and was turned round.
