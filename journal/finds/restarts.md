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
- **Cause:** tools/launch/task_records.cpp:167 finds no stage in the empty log, so job_status.cpp:49 takes the failure for one from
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

## 4. Under mpirun, half of all aborts print no cause (new since 0.4; plain use)

- **Promise:** V14, operating.md#aborting ("the first in the job's log ... prints its cause"); K4 (the error names the file).
- **Steps:** `landfall keeper DIR &`, then `mpirun -n 4 landfall replay ... --checkpoint-dir` on a backup with a damaged seal. The
  status is 1, and neither a rank nor the keeper says why: 10, 11 and 10 of 20 jobs. The third run sent each rank's standard error
  to a file, so mpirun does not drop the line. Under `landfall run`, 0 of 20.
- **Cause (by reading):** src/node/abort.cpp:104-107 prints only after it has read its entry back. The entry now goes through the
  keeper (storage.cpp, `GuardedFolder::offer`), so other ranks can learn of it and exit first. mpirun then kills the one that would print.
- **Fix:** print before asking the log, or have those that exit for an abort wait a moment, or have the keeper print the entry's text.
- **0.4:** 0 of 20.
- **Script:** mpirun_abort_has_no_cause.sh.

## 5. Status 0 for a rank that is killed just after the folder was swapped for a backup

- **Promise:** as in 1.
- **Steps:** RESTARTS=1, two stages. In the second, swap the folder for a backup from the first, and kill rank 1 at once. Its restart
  skips the stage, and its part is missing. The job gives 0 in place of 137 (3 of 3; 2 of 2 controls hold).
- **Cause:** task_records.cpp:167-168 places the failure by the folder's log, before the keeper has mended that (two looks, 250 ms
  apart). The life is not found, so it is booked on the first stage, for good. By reading, the window is about half a second.
- **Fix:** record the life, and place it only in `judge job`. A life that the log lacks is not made up for. That mends 1 too.
- **Before** and **0.4:** the same.
- **Script:** failure_during_a_swap_gives_0.sh.

## 6. After a swap of the folder, a stopped rank holds all nodes

- **Promise:** O11, running.md#slurm (a retired process is killed 10 s plus `peer_timeout` after the ranks' tasks).
- **Steps:** no RESTARTS. Stop rank 2, and let the others finish. After rank 1's task has ended and before rank 0's does, swap the
  folder for a backup. Nothing is killed in 20 s (2 runs) or 45 s (1 run), and the code has no bound. 2 of 2 controls hold.
- **Cause:** task_records.cpp:196 needs all `ended-LIFE` marks at once, and forgets those that it has seen. Each is written only once.
- **Before:** the same. **0.4** has no watcher.
- **Script:** swap_makes_a_stopped_rank_hold_the_nodes.sh.

## 7. After a cleaner or a swap under a running stage, a spare forgets its rank, and the next stage fails

- **Promise:** V10; views.md, "A spare also starts that rank in each later stage"; keeper.md, "puts back what its folder loses".
- **Steps:** LANDFALL_SPARES=1, two stages. Kill rank 1 in the first, so that the spare takes over. While that stage still runs, swap
  the folder for a backup (3 of 3) or empty it (CLEANER=1, 2 of 2). The first stage finishes. The second waits `join_timeout` (10 s
  here) for rank 1 and fails, and the spare says that it "found no job". 2 of 2 controls hold.
- **Cause:** the file `spare-for-RANK` is the only record (src/membership/spare.cpp, `claim_for_stage`). It is written once, and is not
  among the files that kept_folder.cpp:26 puts back.
- **0.4:** fails even in the control.
- **Script:** swap_makes_a_spare_forget_its_rank.sh.

With mpirun and a keeper, a single rank's `Node::abort` also lost its cause, in 7 of 15 jobs (find 4). Without a keeper 0 of 15 did,
and under the Slurm recipe 0 of 8.
