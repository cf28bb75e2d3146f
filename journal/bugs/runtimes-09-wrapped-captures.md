# Captures were freed under their tasks if the post was built without OpenMP

**Found.** By a model-made test of [the runtimes](../finds/runtimes.md).

**Cause.** The task group was compiled into `Function`, under the flags of the file that made it.

**Fix.** `Function` calls through the thread's `CallScope`, and the adapter has the task group.

**Test.** `runtimes/openmp_wrapped_captures`.

**Cost.** One read of a thread-local for each call of a program's closure, on any queue. Not timed.
