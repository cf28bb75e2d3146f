# A null buffer let later messages into the wrong receives

**Found.** By a model-made test of cases from public reports. Sends and receives both did it. So did
an unreadable `send_copy`, a size beyond the limit and a bad `supply_buffer`.

**Cause.** The operation failed without taking its place on its tag.

**Fix.** Its callback still runs at once. A placeholder takes its place, and fails its counterpart.
On the wire that is an empty message with a code.

**Test.** `Refusal.*`. `LateBuffer.ThatIsNotValidLetsNoLaterPostTakeItsPlace` expected the later
send to be cancelled, which did not cover one posted a moment later. It now expects each message in
its own receive.

**Cost.** None for a healthy message.
