# Slurm's signals did not reach the program at most sites

**Found** by a model-made review against the source of Slurm's `proctrack/cgroup`, and confirmed with
`proctrack/pgid`. The ranks got nothing from `scancel --signal`, which is also how `--signal=USR1@60`
warns a program to save before its time limit.

**Cause.** A task's agent passed no signal on, since Slurm was thought to signal every process of a task.
Only `proctrack/linuxproc` does, which the test cluster used. With cgroups, only the task's own process
gets anything but SIGKILL, unless the site has set `SignalChildrenProcesses`.

**Fix.** The agent keeps an idle child with all signals blocked, and passes on those that have not
reached that child too. Passing on all would give a rank each signal twice at some sites, and many programs
take a second one as an order to quit at once. Reading the site's settings would miss a plain `kill`.

**Test.** `tests/faults/slurm/warning_reaches_each_rank_once.sh`. The cgroup tracker itself was not run.
