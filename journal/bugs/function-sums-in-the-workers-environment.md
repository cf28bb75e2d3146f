# An allreduce with a function gave its members different bits

**Found** by a model-made test of the clients. One rank's worker had set flush-to-zero. With `std::plus<double>`, one allreduce gave 2e-310
on rank 0 and 0 on rank 1.

**Cause.** The default floating-point environment was set for `Reduce` and `AtOnce`, but not for a function on a worker.

**Fix.** Every combination runs in the default environment, and the thread gets its own back afterwards.

**Test.** `Allreduce.RoundsToNearestInAFunctionOnAWorkerToo` failed before.
