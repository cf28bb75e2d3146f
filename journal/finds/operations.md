# Finds of `operations` (model-made; the rules are untried)

## 1. One crash while the job folder's disk is full spends all restarts
`full_folder_spends_all_restarts.sh`. Each replacement fails at once in `join` ("cannot write to the job folder"), so all ten go within 3 s. The job then ends with 1, and its checkpoint in memory with it. Promises: O6, K1; running.md, "A recovery waits for the folder" (said of a hung server; "a restart that cannot start counts as a failure" may be read to allow this). Cause: `Supervisor::restart` (tools/launch/supervisor.cpp) has no pause, and `LaunchLog::use_log` (launch_log.cpp) drops the failed retirement. Rule: restart only once the retirement is in the log.

## 2. A requeue hangs the batch script until Slurm kills it, and leaves the job folder
`requeue_hangs_batch_script.sh`. After `scontrol requeue`, the job stays COMPLETING for 30 s, and `landfall-ID.0` with its secret stays for good. The next attempt resumes correctly. Promise: O11. Cause: the TERM trap of examples/slurm/job.sbatch runs `scancel --signal=15 JOBID` in the foreground, which does not return for a job that is being requeued. So the EXIT trap never runs. That line is in the release too (read, not run). Rule: run it in the background, and end it in `clean_up`.

## Runs
- full_folder_spends_all_restarts.sh control=0 BUG: 10 restarts for one crash, and status 1
- full_folder_spends_all_restarts.sh control=0 BUG: 10 restarts for one crash, and status 1
- full_folder_spends_all_restarts.sh control=0 BUG: 10 restarts for one crash, and status 1
- full_folder_spends_all_restarts.sh control=1 OK: the job went on
- full_folder_spends_all_restarts.sh control=1 OK: the job went on
- release: BUG: 10 restarts for one crash, and status 0
- requeue_hangs_batch_script.sh control=0 BUG: after 10 s the folder is there, and the batch script still waits for scancel
- requeue_hangs_batch_script.sh control=0 BUG: after 10 s the folder is there, and the batch script still waits for scancel
- requeue_hangs_batch_script.sh control=0 BUG: after 10 s the folder is there, and the batch script still waits for scancel
- requeue_hangs_batch_script.sh control=1 OK: the folder is removed
- requeue_hangs_batch_script.sh control=1 OK: the folder is removed
