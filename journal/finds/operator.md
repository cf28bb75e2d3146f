# The operator's work: backups, stored files, stages and launchers

Model-made. `NAME.sh PREFIX` exits 0 if the promise holds, 1 if the bug shows, and 2 if the harness failed. `CONTROL=1`
leaves the trigger out, and `VERBOSE=1` prints the jobs' output. The scripts need root, use ../launcher/lib.sh, and run only
the `landfall` command. Each takes under 20 s. The rules are untried.

**Each script showed its bug in 3 of 3 runs with the trigger, and in 0 of 3 with the control.**

## A confirmed checkpoint is lost

**1. `launcher_deletes_checkpoints.sh`** (K3; "Nothing deletes it but `finish`"). `run --job-dir run -- landfall replay
--checkpoint-dir run/checkpoints` gets SIGTERM after a confirmed save. The launcher deletes the checkpoint, and the next job
begins at 0, in silence. running.md does say that the folder goes "with all its contents", but nothing refuses this layout.
Cause: tools/launch/guardian.cpp:22, 65. Rule: remove only the job's own files, and the folder only if it is then empty.

**2. `lost_report_takes_checkpoint.sh`** (G9; checkpoints.md: `finish` "once the results are safe"). Plain `landfall replay
--checkpoint-dir run >report`, with the report on a full disk. It exits with 1, and both the digest and the checkpoint are
gone. It is close to launcher 1, but a check of the rank's write does not mend it: the rank writes to a temporary folder
(tools/cli/replay.cpp:164), and the parent prints that only after `finish` (line 320). Rule: finish only after the parent has
printed the report, or print it on standard error if that fails.

**3. `merged_backup_beats_newer_checkpoint.sh`** (K3; "every later `restore` gives it or a later one"). Two runs of a graph use
one folder in turn, and backups go to one place by a copy that deletes nothing. From that backup, the job resumed in silence
from the finished run's 121 tasks, and not from the last backup's 448. Cause: numbers start again after `finish`, as in saves
4, and the highest wins (src/checkpoint/folder.cpp:132). Rule: a seal names its history, and a folder with two is refused.

## False success

**4. `job_of_one_skips_second_program.sh`** ("Status 0 means that the work was done"; joining.md: "A job of one rank needs no
stage"). `run -n 1 --restart` starts a script with two programs. There is no fault. The second is refused for a used name, is
restarted, meets the first one's final commit, and exits with 0. It never runs, and the job exits with 0. Two ranks under
`--stage x` do the same (1 run), where the manual promises a refusal. Cause: src/bootstrap/join/join.cpp:107 lets a lone
rank go without a stage, line 177 then refuses it, and src/membership/replacement.cpp:76 exits with 0. Launcher 1's rule mends
only the status. Rule: each program of a lone rank that has no stage gets a name of its own, and a used name is never restarted.

**5. `min_ranks_hides_failure_between_stages.sh`** (V9; views.md: a rank "that fails by itself does" fail the job). Under
`--min-ranks`, rank 1's script cannot store its results after the first stage's final commit, and exits with 3. The job exits
with 0. If that stage is the last, the job fails. Cause: tools/launch/supervisor.cpp:322 excuses any status once a later stage
has begun. Rule: after a final commit, excuse only what `excuse` does: a kill or a lost host.

**6. `killed_rank_cuts_trace.sh`** (G6). In a run with checkpoints, a rank is killed while it writes its trace. The status is 0,
and the trace had 1,938 of 400,000 tasks. Cause: the trace is written (tools/replay/resume/resume.cpp:70) after the final commit
(line 136), and `merge_traces` does not look for the closing bracket. Rule: write it before `finish`, and check its end.

## Input that is misread in silence

**7. `stray_quotes_drop_a_task.sh`** (G3, G1) and **`stray_quotes_drop_a_host.sh`** (I15). A table has two extra columns. One
row has a ditto mark (`"`) in the last, and the next row has one in the column before. That row vanishes: 3 of 4 tasks run, or
3 of 4 hosts are used, with status 0 and no warning. Cause: src/bootstrap/hosts/csv.cpp:90 assumes that a quote closes in its
own column. Rule: look at every line that a quoted field takes in.

**8. `total_above_comment_runs.sh`** (G2, G3). A row of totals with a comment below it runs as a task, with no warning. Cause:
tools/replay/graph/graph_file.cpp:203 counts a comment or a fence as a further row. Rule: skip those when looking ahead.

## A job ends needlessly

**9. `next_stage_misses_moved_rank.sh`** (V8, I12). Rank 0 is killed between two stages, and moves to a spare host. Nobody finds
it, so the job fails at `join_timeout`, and blames a firewall. Random faults under a real sshd found this too. Cause: the moved
process exits from the finished stage before it enters the log (src/membership/replacement.cpp:76), and the next stage knows
only the hosts file and that log (src/bootstrap/join/joiner.cpp:85). Rule: the keeper tells the ranks of every move.

**10. `moved_ranks_share_a_port.sh`** (V8, I12). Two ranks from different hosts move to one spare host with two slots. That stage
ends well. In the next, both want port 24600, and the job fails. Cause: src/bootstrap/join/join.cpp:138, and joiner.cpp:86, which
keeps the address but not the port. Rule: a moved rank takes its new slot's port, and the others learn of it as in 9.

**11. `next_stage_misses_spare_process.sh`** (V10, I12). With `LANDFALL_SPARES`, a spare takes rank 1 in the first stage. In the
second it is a spare again, and nobody is rank 1. The job fails at `join_timeout`, while two spares wait. Cause: a spare
takes only a rank of a stage that has begun (src/membership/spare.cpp:121). Rule: a spare may found a stage in the place of a
rank whose first process the log has ended.

**12. `old_launcher_ends_new_job.sh`** (O5, O7). A job is suspended with Ctrl-Z. The user removes its folder, starts another job
there, and later kills the first, with KILL or TERM. That deletes the running job's folder, so its next fault ends it. Cause:
the guardian removes by path (tools/launch/guardian.cpp:22). Rule: remove a folder only if it is still the one that was made.

**13. `restored_job_folder_stays_old.sh`** (V11, O6). A running job's folder is replaced by a backup. The live keeper writes on
behind a gap (`log-0 1 2 8 9 ...`), which nobody ever fills. No rank can be replaced any more. `landfall abort --code 7` then
used up all ten restarts and gave 1 (1 run; V14). keeper.md warns only of a copy "that the ranks have yet to update". Cause:
`Log::refresh` reads only past its own end (src/membership/log.cpp:17). Rule: the keeper puts back entries that are missing.

**14. `restored_folder_hides_keeper.sh`** (V11). The keeper is restarted, and then a backup is copied over the job folder. Its file
`keeper` names the old port for good, so a replacement fails with "the job's keeper does not answer". Cause: the file is
written once (src/membership/keeper.cpp:46). Rule: the keeper checks that file, as in 13, without displacing another live keeper.

## What held

An independent checker computed each digest from the graph. None was wrong.

- 216 random graphs in 861 jobs, with 1,213 single kills, kills of whole jobs, 1 to 11 ranks, files and parts, and a
  `--memory` down to 1 byte. No job hung or resumed from an older checkpoint.
- 42 generated graphs of 17 kinds under `mpirun` with a keeper. They were killed up to six times each, and resumed from live
  `cp -al` backups, on up to 20 ranks and with other `--link` rates.
- 48 jobs of three stages on hosts with a real sshd, through kills and lost hosts. One failed, which is find 9.

## Leads

- From reading: in 12, the old launcher also reads and writes the new job's log by path, so it could retire that job's ranks.
- From reading: a graph that is cut off inside its last row is read with no warning. So is a row that is commented out as
  `#name,7,0,...` under an extra first column.
- `landfall keeper DIR` exits if the folder does not exist yet. The manual says to start it first, and that ranks make the folder.
- `run -n 1 --restart` cannot recover from a kill, even with a checkpoint folder, and spends all ten restarts. That is documented.
- Not run: pauses and cuts between stages, Slurm with stages, NFS, and backups restored by another user.
