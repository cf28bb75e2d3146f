# A change of the process's cores was undone or missed

**Found.** By a model-made test that followed public reports, with `taskset -a` and cpusets.

**Cause.** Progress threads gathered on free cores, and spread out again over the cores that the
rank had at `join`. Threads that a queue started inside `push` inherited the narrow mask. And a mask
that has been set stays a limit when a cpuset grows.

**Fix.** Landfall no longer moves its threads. It sets a mask only for `progress_cores`, or to undo
an OpenMP binding that a new thread inherits.

**Test.** `SerialBusyWorkers.KeepTheProgressThreadsOnTheCoresThatTheProcessIsGiven` failed on the
released library.

**Wrong guesses.** The threads could have followed the mask of the health thread, which never moved.
That would not have helped threads that are started inside `push`.

**Cost.** A core that the program leaves free is no longer found unaided. `progress_cores` names it.
[The design's own entry](../borrowing-a-core.md) measured 0.66 to 1.8 ms at p99 with the kernel's
placement, against 0.14.
