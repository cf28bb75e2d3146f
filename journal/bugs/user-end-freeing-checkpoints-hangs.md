# Freeing checkpoints in an `atexit` handler hung

**Found** by a model-made test of a solver in C: [the end of its finds](../finds/user.md).

**Cause.** The destructor waited for a step that completes on a worker, and ran on the only one.

**Fix.** Each step owns its memory, so the destructor just ends the wait.

**Test.** `TheOnlyWorkerCanDestroyCheckpointsWithASavePending`.

**Cost.** None.
