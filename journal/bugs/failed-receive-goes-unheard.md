# A failed receive without a callback gave status 0

**How it showed.** A receive with no callback met a larger message. A barrier followed and no drain.
The program went on with an unwritten block, and exited with 0.

**Cause.** Only a drain reported such a receive. `close` and the exit counted sends alone.

**Fix.** The ledger counts any failed transfer that has no listener, whatever its error: a receive
whose source left without sending leaves the same unwritten block. That covers a dropped `Pending`
and an accepted offer too.

A program may post a spare receive and cancel it at the end. Its source may leave a moment before
that cancel, so counting it would fail a healthy job by chance. So a cancel that comes too late still
excuses a receive that had only stopped waiting.

**Tests.** `UnheardFailure.OfAReceive…`, `.IsNoneOfAReceive…` and
`UnheardFailureDeathTest.IsThatOfAReceiveWithNoCallback`.
