# Finds in the Slurm changes 0df62bc1..0d286431

A model-made test of 0d286431. Its scripts are in tests/faults/sweeps. "Before" is 0df62bc1 with its own recipe.
Release 0.4 has no watcher, so by reading it kills nothing (1) and holds the nodes too (2, 3).

## 1. A restarted script that is working is killed (regression)
- Promise: running.md#slurm. A late restarted script is waited for, unless a signal keeps it stopped.
- Steps: RESTARTS=1, named stage. The late restart stores its results in one thread, and keeps a child stopped
  meanwhile. Its main thread waits for that child. It is killed after about 16 s, and the job gives 137.
- Cause: tools/launch/surveyor.cpp:98. `is_stuck` reads the main thread's wchan only. It should need that of every thread.
- working_thread_is_killed.sh: 2 of 2, and once in an earlier form. Before: passes 2 of 2. Control passes.

## 2. A task that was lost in an earlier stage disables the watcher for good (regression)
- Promise: running.md#slurm. A retired process is killed 10 s plus peer_timeout after the task of every rank has ended.
- Steps: RESTARTS=1. In stage one, rank 0 fails, and its task is killed before the restart joins (no `over-0`).
  In stage two, rank 1 is stopped for good. The others finish, and the job keeps its nodes.
- Cause: tools/launch/task_records.cpp:163 and 213. A failure of any stage now counts as a late script until
  `over-` or `stopped-` appears, and a dead task writes neither. Before, only the last stage's counted.
  A sign of life from `judge stops` would tell a dead task from a late one.
- lost_task_holds_a_later_stage.sh: 3 of 3 (85 s). Before: passes 2 of 2. Control passes.

## 3. A stopped restart still holds the nodes in a pipeline or under `timeout` (incomplete fix)
- Promise: running.md#slurm, "unless a signal keeps it stopped".
- Steps: as arrays/stopped_restart_holds_the_nodes.sh, with `prepare | tee log` or `timeout 1000 prepare` stopped.
- Cause: tools/launch/surveyor.cpp:98-100. `tee` and `timeout` do not wait in do_wait.
- wrapped_stop_holds_the_nodes.sh (and CASE=timeout): each once, and once in an earlier form. Before: the pipeline fails too. Control passes.

## Minor
- task_records.cpp:242: a program that joins in a LANDFALL_JOB_DIR of its own is restarted after 6.2 s, not 1.2 s. One run each, no script.
- docs/known-issues.md:41-42 still list two issues whose tests have lost their mark.
