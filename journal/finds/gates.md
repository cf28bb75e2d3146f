# Finds in the launcher's changes (model-made)

"Before" is the code from before the changes, with its own recipe. Each control held.

1. **slow_ssh_loses_committed_result.sh: status 0, and about half of a committed result is missing.** Real ssh, one rank a host,
   output to a file. Rank 0 prints 1.5 MB over 1 Mbit/s and makes the final commit. Its host dies in the next stage. 4 of 4; also
   before and in the release. Promise: running.md, "a final commit waits until what the ranks have written so far has reached the
   launcher". Cause: output_gate.cpp:64 stops waiting after 1 s once ONE echo has come, and in ssh the errors overtake the output's
   backlog (commit at 4 s, last line at 13 s). job_status.cpp:42 then excuses the loss whatever an earlier stage is owed. It held
   with agents and with `ssh -tt`. Rule: wait while the output still grows, and keep the debt of each stage.
2. **slurm_spare_hides_lost_node.sh: Slurm records 0 for a part that was never written.** A node dies in stage one (no views), the
   operator retires its rank as views.md says, and a spare has it in stage two. 4 of 4; a mere kill gives 137. New: before, and in
   the release, it had not ended at the time limit. Cause: task_records.cpp:93 looks only at the last stage's roster.
3. **slurm_cleaner_fails_finished_job.sh, slurm_idle_spare_fails_job_of_one.sh: 255 for a finished job.** Once any node is lost, a
   task that succeeded with no notes counts as a lost rank. A cleaner of TMPDIR takes the notes, and a job of one rank writes none.
   Before: 0. Cause: job.sbatch:84 has an empty life, and task_records.cpp:96 matches only by life.
4. **slurm_removed_folder_fails_job.sh: 255 and "a task was lost with its node", though every task gave 0.** The job folder is
   removed after one task has ended. 3 of 3; before: 0. Cause: its mark has gone, task_records.cpp:126.
5. **early_spare_fails_between_stages.sh: the spare fails with "cannot open the job folder", and stage two never runs.** It reaches
   that stage over peer_timeout before any rank. 3 of 3. Promise: views.md:121. Cause: spare.cpp:133 throws while the stage has no
   folder. Before, the job failed in another way. The spare also fails thus if the retired rank's script lives.
6. **spare_takes_a_living_scripts_rank.sh: a healthy script fails with "has been used already".** Its program was killed after the
   final commit, and it goes on, but over peer_timeout after the others. 3 of 3; before and in the release all give 0. Cause: spare.cpp:210.
7. **lone_tool_enters_job_of_one.sh:** under `run -n 1 --stage`, a tool with LANDFALL_SIZE=1 uses up the solver's stage. 3 of 3; old,
   but joining.md:200 now promises otherwise. Cause: local_job.cpp:71. The two cannot be told apart, so the sentence may have to change.

## Leads
- Seen once: a node is lost in the last view after the other ranks have exited. The spare takes the rank and exits with 1 ("its job
  has ended"), and the next stage has no spare.
- Seen once: `LANDFALL_SIZE=1 sbatch` with two tasks fails with "rank (LANDFALL_RANK) is 1".
- Read only: a folder that takes no writes for 300 s at the end of a Slurm job should give find 4's 255.
