# Two OpenMP threads had the number 0 after `finish`

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** Thread 0 ran tasks while the stand-in ran callbacks.

**Fix.** After `finish` the stand-in steps in only for a task in `block_on`, or when the whole team waits.
Those waits used to hang, and the two can still overlap there.

**Test.** `tests/faults/runtimes/openmp_two_threads_numbered_zero.sh`.

**Cost.** Not measured.
