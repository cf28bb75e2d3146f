# `quick_exit(0)` hid a lost send

**Found.** By a model-made test of the messaging core.

**Cause.** No handler ran.

**Fix.** A handler that is registered as the library loads, and so runs last, does what that of
`exit` does. `_exit` runs no code of the process, so it cannot be checked.

**Test.** `UnheardFailureDeathTest.FailsAQuickExitWithZeroOnly`.

**Cost.** None for a healthy message.
