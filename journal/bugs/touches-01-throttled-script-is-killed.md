# The Slurm watcher killed a script that was throttled by signals

**Found** by a model-made test of the watcher. It is find 1 of [touches](../finds/touches.md), and a regression of be83b699.

**Cause.** A script that was stopped at each of 16 looks counted as stopped for good, although it ran between them.

**Fix.** A stop counts only if the same process has had no context switch since the last look.

**Test.** `touches/throttled_script_is_killed`, which failed 5 of 5 before.

**Cost.** A stop is reported a second later.

**Open.** Find 2, `touches/dead_reporter_kills_a_working_script`. No fix was tried.
