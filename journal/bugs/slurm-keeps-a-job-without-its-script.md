# Slurm kept a job that had lost its batch script's node

**Found** by a model-made test of each kind of lost host, and listed as a known issue.

**How it showed.** All ranks ended, but the job stayed RUNNING on its other nodes. After `scancel`, `sbatch --wait` gave 0.

**Cause.** With `--no-kill`, Slurm 22.05 treats that node like any other. The agents exited without telling Slurm anything.

**Fix.** One agent on each node stays after its rank, and asks `squeue` whether the job still has the supervisor's node. Its own loss
of the supervisor proves nothing, since it may be the one that is cut off. Once Slurm has dropped the node, it requeues the job, which
then resumes from its folder. If that is not allowed, it cancels the job.

**What remains.** A cancelled job is recorded as CANCELLED, but `sbatch --wait` gives 0, since only the batch script can leave a status.
These were tried on 22.05, with that node down:

| Command | State | `sbatch --wait` |
|---|---|---|
| `scancel`, also with `--signal=KILL` or `--full` | CANCELLED | 0 |
| `scontrol update EndTime=`, before the node was marked down | TIMEOUT | 0 |
| `scontrol update EndTime=` or `TimeLimit=`, after that | Refused | |
| `scontrol requeue`, and then `scancel` | CANCELLED | 0 |

Leaving out `--no-kill` would have Slurm end the job by itself, but then for the loss of any node.

**Test.** `slurm/job_outlives_its_batch_script`, and `slurm/cancelled_orphan_gives_0` for what remains.

**Cost.** An agent that is cut off stays for up to half an hour, or until its job ends.
