# Finds: arrays

Model-made, on 8a67a7be with a real Slurm. Each script failed in 2 of 2 runs, and held in one run with CONTROL=1. "Before" is one run on the install from before these changes, with the recipe of b0f6ee80^. Release 0.4 was not run. Lines are of tools/launch/task_records.cpp unless said. The fixes are untried.

## 1. Status 0 for a failed job, after its folder is swapped or cleaned

- **Promise:** O11, running.md#the-exit-status.
- **Steps:** with RESTARTS=1, rank 1 fails with 3 in a view, and its restarted script skips the stage. Its part is missing. Swap the folder for a backup from before the failure, or empty it. The job gives 0 in place of 3.
- **Cause:** `failed-TASK` is the only record (162, 172). job.sbatch:136 passes `--seen-all`, and Slurm knows only each task's last process.
- **Before:** the swap gave 255, so that is **new with 73080045**. The cleaner gave 0 before too.
- **Fix:** keep failures where the folder's fate cannot touch them, or trust Slurm's word only if no task can have been restarted.
- **Scripts:** swapped_folder_hides_a_failure.sh, cleaner_hides_a_failure.sh.

## 2. A stopped restart holds all nodes

- **Promise:** O11, running.md#slurm (a retired process is killed 10 s plus peer_timeout after the ranks' tasks have ended). The new sentence there can be read as allowing this wait, or as promising the kill.
- **Steps:** in a named stage, kill rank 2, and stop its restart before it joins. The others finish. Nothing is killed in the next 30 s, and the code has no bound.
- **Cause:** 198 resets the wait for as long as `over-TASK` is missing, whatever the state of the task.
- **Before:** killed. **New with b0f6ee80.**
- **Script:** stopped_restart_holds_the_nodes.sh.

## 3. A folder that is away for 2 s ends the watcher, so a stopped rank holds all nodes

- **Promise:** as in 2.
- **Steps:** stop rank 2, let the others finish, and 4 s later move the folder away for 2 s.
- **Cause:** `log.refresh()` (197) throws, `judge step` exits, and job.sbatch:121 does not start it again.
- **Before:** holds, so **new with b0f6ee80** in the last 16 s. If the folder is away while the ranks work, both versions fail (184; one run each).
- **Fix:** catch and look again, in both loops.
- **Script:** absent_folder_ends_the_watcher.sh.

## 4. After a cleaner, a restarted script is still killed while it stores the results

- **Promise:** I12, O11.
- **Steps:** as upgrades/slurm_kills_restarted_script.sh, but a cleaner takes the files older than the restart. The job gives 137, with no results.
- **Cause:** the watcher reads `failed-TASK` anew each second (150), and forgets one that has gone.
- **Before:** fails too. This is a gap in b0f6ee80's fix.
- **Script:** cleaner_kills_restarted_script.sh.
