# Finds of `sites`: a model-made test of the operator's work

Causes are from reading, and the rules are untried. The runs are in the table at the end.

## False success

**1. `slurm_lost_node_gives_0.sh`** ("Status 0 means that the work was done ... under every launcher"; V9; running.md, "Slurm
still records such a job as failed"). Under the unchanged recipe, rank 1's node loses power in the last view, before its part is
written. Slurm records COMPLETED, 0:0. Cause: `srun --no-kill` gives no status for the tasks of a node that has failed, so it
exits with 0. tools/launch/task_records.cpp:75 then knows only the `failed-N` files, which the dead task could not write. Rule:
each task leaves a mark as it ends. One with no mark is an ending with `host_lost`, also when `landfall` is not on the PATH.

**2. `dead_connection_takes_report.sh`** (the same promise; G9; running.md, status 1 "if some output could not be written"). The
manual's `run --hosts --restart -- landfall replay`. The ssh connection to rank 0's host goes dead within 30 s of the end. The
status is 0, and there is no report and no digest. Cause: tools/cli/replay.cpp:164 asks for a receipt only with a checkpoint folder,
and supervisor.cpp:391 excuses the lost host. Any program's last output should go the same way. Rule: wait for the receipt before
every final commit; and a lost connection with output on its way is "output that could not be written".

**3. `launcher_deletes_saved_report.sh`** (graphs.md, "deleted only once the report has been written"). The same fault, with
`--job-dir run` and `--checkpoint-dir run/saves`. The report goes into `replay-report`, `finish` deletes the checkpoint, and the
launcher deletes the report. The status is 0. Cause: guardian.cpp:26 spares only `checkpoint-*`, and replay_report.cpp:32 uses
another name. No message says where the report went, either. Rule: name it `checkpoint-report`, and say so.

## A confirmed checkpoint is lost

**4. `cut_of_launchers_host_loses_checkpoint.sh`** (K1; "outlive any one host, the keeper's included"; running.md, "An outage of up
to 26 s therefore ends no rank"). `run --hosts --restart` is started on the first of five hosts, whose cable is out for 13 s.
Nothing is killed. The four healthy ranks are retired, and the checkpoint in memory is lost. This was a lead of `histories`, and
is not in known-issues.md. Cause: src/membership/desk.cpp:40, 273: the launcher's keeper goes on with any ranks that it hears.
Rule: if it hears only its own host, and that is under half, it waits for the launcher's own deadline of 30 s.

**5. `backup_during_a_save_restores_fresh.sh`** ("`fresh` means that no member sees any sign of one"). `tar` lists the folder during
a save. It gets the confirmed checkpoint whole and sealed under its draft's name, and warns (status 1) that the older one has
gone. On that backup, `restore` gives `fresh`, and the first save deletes the only copy. Of 30 plain `tar cz` of a job that saves
very often, 4 held only a draft and gave `fresh`. Cause: src/checkpoint/folder.cpp:117 never looks into a draft. Rule: with no
checkpoint, a draft whose files have its own nonce and a sequence above 1 is a sign of one, so `restore` fails and names it.

**6. `unreadable_rival_is_deleted.sh`** (checkpoints.md, "`restore` fails and names both"; "Nothing deletes it but ..."). Merged
backups hold two runs. If the seal of the one with the lower number cannot be opened (EIO), the job resumes from the other in
silence, and deletes it. Cause: folder.cpp:121 drops the error that `examine` throws because the seal "may be sound", so the entry
counts as outdated. By the code, the same goes for another subject or a later format. Rule: such an entry is never outdated.

## A job ends needlessly

**7. `outage_between_stages_ends_job.sh`** (running.md, 26 s). `run --hosts` with no option for recovery, and `replay
--checkpoint-dir`. The launcher is cut off for 15 s (10 s did it too) as a stage begins. Status 1. Cause: `join` does without the
keeper (remote_job.cpp, `or_no_keeper`), and tools/replay/resume/resume.cpp:97 does not wait for it in the first view.

**8. `spare_misses_loss_between_stages.sh`** (V10, I12). A rank's script dies between stages. The next stage times out while a
spare waits, even after `retire --dead`. Cause: src/membership/spare.cpp:141 claims only ranks that a spare had taken before.

**9. `full_folder_strands_next_stage.sh`** (V8; views.md, "later stages start without it"). Under `--min-ranks`, a rank dies while
the job folder is full for a second. The next stage waits for it, and fails. Cause: supervisor.cpp:368 calls `give_up` once, and
launch_log.cpp drops the error. Rule: repeat it until the log has it.

**10. `lone_tool_hides_left_out_rank.sh`, `lone_abort_ends_job_on_hosts.sh`** (joining.md, "To run a program by itself under a
launcher, give it `LANDFALL_SIZE=1`"). Under `--hosts`, such a tool enters the launcher's log as a stage. The next stage then
forgets who was left out (src/membership/join.cpp:80), and the tool's abort aborts the job (gets round the fix of statuses 7).
Seen once each: on a rank above 0 the advice is refused for `LANDFALL_RANK`, and under local `run` for the folder's `size`; a
tool that comes first makes the real ranks fail. Rule: a job of one inside a larger launch takes none of that launch's variables.

**11. `cleaner_stops_restarts.sh`, `cleaner_ends_next_stage.sh`** (O6, I12; the documents promise this only of the job folder). A
cleaner of TMPDIR takes a quiet rank's named pipes, and it cannot be restarted (rank_set.cpp, `launch`); the error blames `ulimit`.
On a host it takes `hosts` and `secret`, and the next stage fails (keeper.cpp, `script`).

**12. `switch_outage_ends_job.sh`** (running.md, 26 s). The switch is out for 20 s. The recovery loop of checkpoints.md gives up on
`no_keeper`, so all ranks exit, and the checkpoint in memory goes with them. views.md does state that error's 9 s. Rule: the
manual's loop and its examples ask again, as `replay` does.

## The log forks

**13. `crash_during_restore_forks_log.sh`** ("One history ... whatever keepers, logs and folders come back"; V11, O6). Under local
`run --restart`, a rank crashes as the job folder is swapped for a backup. The launcher's retirement goes into the gap, in the
place of a commit (`log-K` differed in 3 of 4 runs that were compared). Every restart is then refused, and the job ended with 1.
No view was seen twice. A random run met it with no pause of the launcher, and a crash 0.3 s after the swap began. Cause:
launch_log.cpp:35 gives the launcher a plain `FolderStorage`, which takes a gap for the log's end, and `KeptFolder` never
replaces a file. Rule: the launcher writes through its keeper's copy.

## Runs

| Find | Bug with the trigger | Bug with the control | The release (1 run) |
|---|---|---|---|
| 1 | 4 of 4, and once with `RESTARTS=3` | 0 of 2 | Cannot tell: its recipe is not installed, and this one needs `judge` |
| 2, 3, 4, 6, 7, 8, 9, both of 10 | 3 of 3 | 0 of 2 | Fails too |
| 5 | 3 of 3 | 0 of 2 | Has no such drafts, so this form is NEW. Its torn backups gave `fresh` too |
| 11, restarts | 3 of 3 | 0 of 2 | Fails too |
| 11, next stage | 7 of 7 | 0 of 4 | Held in 3 runs, so NEW. Not traced why |
| 12 | 4 of 4 | 0 of 2 | Fails too |
| 13 | 7 of 7, within 5 rounds | 0 of 3 | Fails too |

Find 1 also shows with only `scontrol update state=down`, once the other tasks have ended (2 of 2).

Of 90 jobs of 14 stages on five hosts under random faults, none failed or had a wrong digest. Nor had any of 30 resumes
within and between the two releases.

## Leads

- A job folder that is read-only for 3 s during a crash used up 60 restarts. The wait is only for a full one (1 run).
- A job folder that is read-only, swapped, or stalled for 12 s as a stage begins ends the job. The last has the cause of find 7.
- A program of 0.4 under the new `run --hosts --stage` does its work, but the job gives 1 and blames a container (1 run).
- From reading: a rank that was left out after a final commit is also missing from a later stage without views. If the others
  never address it, the status is 0.
- From reading: the ranks of a lost launcher save for 30 s more, and could take the folder from a job that is resubmitted at once.
- Under `landfall keeper`, a rank that one stage went on without is still awaited by the next, which fails (1 run).
- Not run: the Debian package, rsync, NFS, and `mpirun` under faults.
