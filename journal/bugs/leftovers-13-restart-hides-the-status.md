# A job whose ranks all fail gives the status of a restart

**Found** by a model-made test of the launcher. It is as documented, and is not changed.

**Cause.** With `--restart`, the failure that ends the job is that of the last restart, which finds no
job left. The status is never 0, and the launcher names each earlier failure.

**Tried.** [A patch](../patches/status-before-a-restart.patch) takes the status from the failures
before it. Its script then gives 3 in 20 of 20 runs, in place of 1. But three tests of `RemoteRank`
fail, which expect the restart's status as 0.4 gave it. A user's script may do the same.
