# A served call said `not_delivered`, and a dropped one's failure went unheard

**Found** by two model-made tests, of the clients and of the message core. A call added 1 to an account, and its server was stopped before
the reply. It failed as `not_delivered`, so the manual's retry made the account 2. And a call whose `Pending` was dropped failed with
`too_large`, while the drain and `close` were `ok`.

**Cause.** `call` ran its callback inside whichever of its send and its receive ended last, with that half's completion and that half's
claim to be heard. Every failed receive says `not_delivered`, and a cancelled one has no failure to leave.

**Fix.** A call has one outcome, which is made as a collective's is (`src/node/work.cpp`). Its `delivery` is the request's. The halves need no
worker, so neither does `block_on` around a call.

**Tests.** `CallOf.ARankThatLeavesWithoutReplyingSaysThatItWasDelivered`, `ADroppedPendingLeavesEitherFailureToTheDrain` and
`BlockOnNeedsNoWorker` failed before.
