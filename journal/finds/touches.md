# Finds in the Slurm watcher (at 4847db37)

Model-made. The scripts are in tests/faults/touches. Release 0.4's recipe has no watcher, so by reading it has
neither bug. The scripts do not run on it, since they wait for its `succeeded-*` marks.

## 1. A throttled script that works is killed (worked at 0df62bc1)

- Promise: running.md#slurm spares a late restarted script "unless a signal keeps it stopped".
- Steps: RESTARTS=1, named stage. Kill rank 0. Its restart misses the stage and stores results, while
  something outside throttles it by SIGSTOP and SIGCONT, as `cpulimit -p` does.
- Result: it is killed while it makes progress, and the job gives 137. 5 of 5 at a 3% share, 1 of 3
  at 10%. With 0df62bc1: 0 of 3 and 0 of 2. Control: 0 of 2.
- Cause: tools/launch/surveyor.cpp:103 and task_records.cpp:270 take one sample of the state each
  second, and 16 samples of `T` count as stopped for good. The check came with be83b699.
- Possible fix (untried): also require that the process's context switches are unchanged since the last look.
- Script: throttled_script_is_killed.sh

## 2. If `landfall judge stops` dies, the working script of its task is killed

- Promise: the same. known-issues.md lists only a host that cannot update the folder.
- Steps: two named stages. Kill rank 0 in the first. Its restart misses the second and stores
  results. Kill the task's `landfall judge stops` with SIGKILL.
- Result: the script is killed, and the job gives 137. 3 of 3. Control: 0 of 2.
  0df62bc1 kills this script even with no such fault, so it is no regression from there.
- Cause: examples/slurm/job.sbatch:82 starts that process once, and task_records.cpp:219 takes its
  silence for a lost node.
- Possible fix (untried): start it again in a loop, as the keeper is, or widen the known issue.
- Script: dead_reporter_kills_a_working_script.sh
