# An OpenMP run returned success after a failed receive

**Found.** By a model-made test of the adapters: [find 3](../finds/adapters.md).

**Cause.** The first call of `finish` counted, and a drain's callback can pass that of the receive.

**Fix.** A failure replaces a success until `run` returns, and `run` waits for every callback that began
before `finish`.

**Test.** `OpenMpTeam.ReturnsTheFirstFailureAlthoughASuccessCameBeforeIt`.

**Cost.** None.
