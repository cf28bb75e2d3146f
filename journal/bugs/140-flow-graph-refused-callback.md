# A flow graph waited for ever for a callback that `send_copy` had refused

**Found.** By a model-made test of the adapters. The copy budget was used up.

**Cause.** `put_into` reserved a wait that only running the callback released.

**Fix.** The callback owns the reservation, so destroying it releases the wait too.

**Test.** `OneTbb.FlowGraphDoesNotWaitForACallbackThatWasRefused` hung on the released adapter.

**Cost.** None.
