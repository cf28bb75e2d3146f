# Finds: restarts

Model-made, on 0df62bc1 with a real Slurm. Finds 1 to 3 each showed in 3 of 3 runs, and held in 2 of 2 with CONTROL=1. "Before" is one
run with the recipe of 503de8bc^, and "0.4" one run with that release and its recipe. The fixes are untried.

**Their common cause.** While no rank follows `landfall keeper` (between stages, or in a script's last step), a folder that has lost
`token` gets nothing back, not even the log: src/membership/kept_folder.cpp:34, keeper.cpp:155. The launcher's keeper always mends.
**Fix:** let the recipe tell its keeper that the job runs, since the folder is that job's alone and the keeper ends with it.

## 1. Status 0 for a rank that failed by itself after the final commit

- **Promise:** O11, running.md#the-exit-status, promises.md section 6.
- **Steps:** RESTARTS=1, a named stage with a final commit. In the scripts' last step a cleaner empties the job folder. Rank 1 then
  exits with 3, is restarted, and skips what it has done. The job gives 0 in place of 3.
- **Cause:** tools/launch/task_records.cpp:166 finds no stage in the empty log, so job_status.cpp:49 takes the failure for one from
  before the first `join`. The notes say that the process had joined, which should rule that out.
- **Before:** the same. **0.4:** the same, though it had no such rule.
- **Script:** failure_after_a_cleaner_gives_0.sh.

## 2. A finished job gives 137 for a failure that it had made up for (new with 503de8bc)

- **Promise:** the same, and O11's `RESTARTS`.
- **Steps:** RESTARTS=1. Rank 1 is killed, its restart joins, and the stage finishes. A cleaner empties the folder in the last step,
  before any task has ended (so this is not the known 255). Slurm records 137, "never made up for the failure of rank 1".
- **Cause:** job.sbatch:90 puts back the failure, but nothing puts back the log that excuses it (job_status.cpp:50).
- **Before:** 0. **0.4:** 0.
- **Script:** cleaner_revives_a_mended_failure.sh.

## 3. After a cleaner between two stages, the next stage has no keeper

- **Promise:** O11; keeper.md, "A running keeper puts back what its folder loses"; CHANGELOG, the same.
- **Steps:** no RESTARTS. Empty the folder between two stages. The second fails with "the job has no keeper", while the keeper runs.
- **Cause:** the ranks make a new token and secret, and the keeper takes the folder for another job's (kept_folder.cpp:23).
- **Before:** the same. **0.4:** the same.
- **Script:** cleaner_between_stages.sh.
