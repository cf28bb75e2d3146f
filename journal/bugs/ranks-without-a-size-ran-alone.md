# Ranks that had lost their variables each ran as a job of one

**How it showed.** A daemon started each rank in a container that cleared the environment, with standard error dropped.
Three processes were each rank 0 of 1, and the status was 0. Under Slurm, a wrapper that kept `SLURM_JOB_ID` and dropped
`LANDFALL_SIZE` did the same, and so did a batch script that forgot `srun`.

**Cause.** No variables meant a job of one.

**What was tried and failed.** Four guesses at whether a launcher was behind the process: its ancestors in `/proc`, a file
that the launcher left open in it, the kind of its standard error, and a line that the launcher looked for in its output. Each
fell to the next wrapper. A container can cut every tie, so no guess can be right.

**Fix.** `Options::from_environment` and `landfall_join` refuse a process that has no size, also in a Slurm allocation.
All four guesses are deleted, about 150 lines. `Options{}` stays a job of one, since its author wrote no variable away.

Giving such a process the size 0 and refusing it only in `join` would have spared programs that set the size themselves
afterwards. But programs divide by `options.size` before they join, and a crash names no cause.

`landfall replay` and `landfall bench` are launchers when they have no size. Behind such a wrapper each one runs the whole
graph on its own host, with the right digest, and `--stage` still fails that launch.

**Test.** `Options.ThereIsNoDefaultSize` and `sites/mute_containers_run_alone`.
