# A coroutine waited for ever for a refused `send_copy`

**Found.** By a model-made test of the clients.

**Cause.** `send_copy` returns its refusal and runs no callback, and `Pending` ignored what its post
returned.

**Fix.** A returned error is the result. A callback that is destroyed without running ends the wait
with `cancelled`, which covers a program that drops the returned code.

**Test.** `Coroutine.GetsTheRefusalOfASendCopy` and
`Coroutine.ResumesIfItsCallbackIsDestroyedWithoutRunning`. Both hang with the released header.

**Wrong guesses.** Running the callback on a refusal would mend every such waiter at once. But
programs that follow the manual post the same record again, and would hear of it twice.

**Cost.** None.
