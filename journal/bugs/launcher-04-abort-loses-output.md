# An abort dropped output that ranks had flushed

**Found.** By a model-made test of the operator's tools. Behind a reader that was 4 s late, 2,820 of
4,500 lines came.

**Cause.** The last step of ending a job killed the connections. A rank that ignored SIGTERM met the
same step.

**Fix.** That step kills the ranks. A connection is killed only after a second in which it has
brought nothing and its pipes had room, or on a further signal.

**Test.** `JobEnd.AnAbortLosesNoOutputBehindASlowReader`.

**Cost.** With a host that is out of reach, the launcher exits up to 2 s later.
