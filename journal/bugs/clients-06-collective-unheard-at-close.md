# `close` did not return a collective's failure

**Found.** By a model-made test of the clients.

**Cause.** With no callback, only a drain heard of it.

**Fix.** It is unheard like a send's. `close` waits for no worker, so it goes by the alarm of a
collective that has yet to end.

**Test.** `CollectiveWithNoCallback.FailsCloseOnceAlthoughNoWorkerHasEndedIt`.

**Cost.** None for a healthy message.
