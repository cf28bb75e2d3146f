# A program with LANDFALL_SIZE=1 entered its launcher's job

**Found.** By a model-made test of the operator's work. Its abort aborted the job, and the next stage forgot
who was left out. On other ranks than 0, and locally, it was refused.

**Cause.** It inherited the launch's rank, keeper, id and folder or hosts.

**Fix.** A launcher of several ranks sets LANDFALL_RANKS_MEET_AT. A program that has it and a size of 1 does
not see those variables. It keeps a job folder of its own.

**Test.** sites/lone_abort_ends_job_on_hosts.sh, lone_tool_hides_left_out_rank.sh and lone_tool_is_refused.sh.

**Wrong guesses.** The same rule under plain `srun` or `mpirun` would turn a stale LANDFALL_SIZE=1 into many
jobs of one with status 0, so it is refused there as before.

**Cost.** None.
