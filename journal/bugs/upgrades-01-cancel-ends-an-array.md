# Ending one job of a Slurm array ended all the others

**Found** by a model-made test of the operator's work. Release 0.4 has it too.

**Cause.** The recipe passed signals on to `$SLURM_JOB_ID`. For an array's last job, that names the whole array.

**Fix.** That job names itself as `ARRAY_INDEX`, to `scancel` and to `squeue`. The array's number is compared with the job's
own, since a job that another one submits may inherit those variables.

**Test.** upgrades/cancel_of_one_array_job_ends_all.sh.

**Cost.** None.
