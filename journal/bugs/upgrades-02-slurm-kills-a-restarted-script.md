# The Slurm recipe killed a restarted script that was storing the results

**Found** by a model-made test of the operator's work. It came with [the end of stopped ranks](launcher-12-stopped-rank-holds-slurm.md).

**Cause.** The recipe waited for no task whose rank was vacant. But a restart that comes after the final commit never fills its rank.

**Fix.** In a named stage, it also waits for a task that has recorded the failure of a rank's last process, until that task ends.

| Option | Outcome |
|---|---|
| Wait whenever the retired process's port refuses a call | Not built: one that has closed its node and hangs would hold the nodes |

**Test.** upgrades/slurm_kills_restarted_script.sh.

**Cost.** An empty file for each task. A restarted script that hangs before it rejoins holds the job, as any script does that
hangs in its last step.
