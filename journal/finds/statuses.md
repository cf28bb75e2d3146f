# Finds of `statuses` (model-made)

## 1. The launcher deletes results in a folder that it did not make, and gives 0 (new)
`launcher_empties_users_folder.sh`. `--job-dir mine`, where the user's `mine` has only empty folders and something named `checkpoint-*` (Landfall's, or another program's file). All else that is put there during the job is deleted, and so are the user's empty folders. The release refused the folder. Promise: running.md, only a folder that the launcher made is removed. Cause: tools/launch/guardian.cpp:51, `make_job_dir` takes `holds_only_checkpoints` as proof of ownership. Rule: leave a mark in a folder that is the launcher's, or delete only Landfall's own files.

## 2. `replay` with checkpoints hangs if only some ranks have `--trace` (new)
`trace_on_one_rank_hangs.sh`. The report is printed, and the job never ends. The release gave 0. Cause: tools/replay/resume/resume.cpp:143, `write_trace` returns before its barrier on a rank with no trace.

## 3. A working rank is killed because one of its children is stopped (new)
`stopped_child_kills_working_rank.sh`; the same with `--hosts`. Once another rank has exited, it gets SIGKILL after 10 s and the job gives 137. The release gave 0. Cause: supervisor.cpp `end_stopped_leftovers` asks whether ANY process of the group is stopped (surveyor.cpp:69; `is_stopped` in keeper.cpp). Rule: the process that joined is stopped, or nothing in the group makes headway.

## 4. Valid graphs whose rows all end in a comma are refused (new)
`rows_that_end_in_commas_refused.sh`. graphs.md: "A file may still end every row with a comma". Refused: `1,1,500,4096,,` + `2,2,500,4096,1,`, and `0,0,100,512,,` + `1,1,100,512,0,` (the release read both in silence), and `0,0,500,4096,` + `1,1,500,4096,0,` (it warned). Cause: graph_file.cpp `refuse_wide_rows` needs one row of the least width with no such pair. These can be read in two ways, so the sentence may be what has to change.

## 5. An aborted job ends with 0 under the Slurm recipe (in the release too)
`slurm_abort_gives_0.sh`. Each task is `program | tee`. `landfall run` gives the abort's 3. Promise: "Status 0 means that the work was done ... under every launcher". Cause: tools/launch/task_records.cpp:74 returns before it reads the log.

## 6. A job of one behind a wrapper forgets its commits, and begins again at view 1 (new; the old restart_starts_afresh in another form)
`lone_rank_starts_afresh.sh`. `run -n 1 --restart -- timeout 50 program`, one kill. View 1 comes twice, all steps are done again, and the status is 0. The release, and the same job without the wrapper, fail with "its job has ended". Cause: src/bootstrap/environment.cpp:196 gives a restarted process a random stage too.

## 7. The abort of another job ends this one (new)
`lone_abort_ends_outer_job.sh`. A rank's script runs a tool with LANDFALL_SIZE=1 and no job folder, and copes with its abort. The launcher says "a rank has aborted the job" and gives 1; the release gave 0. Cause: src/bootstrap/notes.cpp:48 takes the inherited LANDFALL_NOTES, whatever job the process has joined.

## 8. With a terminal, the launcher's pulses are spliced into the ranks' lines (new)
`terminal_mixes_pulses_into_output.sh`. `RequestTTY force` and a slow reader: `[0] landfall-end-f30000...169704`, status 0. A full terminal echoes the pulse in pieces, which `Cue::strip` does not know (rank_set.cpp `send_pulse`). Rule: `stty -echo` in the keeper's script.

## 9. Two short outages of the launcher's host end the whole job (new with this timing)
`two_short_outages_end_job.sh` (65 s). Cut for 16 s, back for 8 s, cut for 8 s. All ranks are ended well after the network is back for good, although new ssh connections work. Promise: running.md, "An outage of up to 25 s therefore ends no rank". Cause: tools/launch/end_watch.cpp `count_silence` stops probing after one reprieve (`is_reprieved`), which runs out at about 48 s. By TCP's back-off (inferred), the attempt at 26 s falls in the second outage and the next comes at 53 s. Rule: go on probing, up to a bound that covers TCP's 120 s, and raise ServerAliveCountMax to match.

## Runs
Finds 1 to 8: 3 of 3 with the trigger, 0 of 2 with CONTROL=1, and once on the release.
Find 9: 3 of 3 with the trigger (15 s after the network was back), 0 of 2 with CONTROL=1. The release held in 4 of 4 with this timing.
