# A Slurm job whose folder was swapped for a backup gave 255

**Found** by a model-made test of the operator's work. It came with the marks of tasks that succeed.

**Cause.** The recipe took the folder's oldest file as proof that no mark was lost. A backup has that file too.

**Fix.** The folder and that file must have the inodes and times of birth with which they began. The change time is not
used, since merely taking a backup with hard links changes it.

**Still open.** `rsync --delete` into the folder takes the marks and keeps both inodes. That looks like a task that
never left its mark. upgrades/slurm_folder_restored_in_place.sh is expected to fail.

**Test.** upgrades/slurm_restored_folder_fails_job.sh.

**Cost.** None.

**Later.** [The agents](../one-agent-on-each-host.md) have replaced the files from which the recipe inferred this.
