# `no_stall` let a tile wait for almost 20 s, and skipped the services

**Found** by a model-made audit of the project's record.

**Cause.** The records showed no progress within a message, so the end of a fault started the count again for anything over 1 KiB.
Subscriptions, offers, receives from any source and `readmit` were not judged, and neither was any cut.

**Fix.** A thread of the receiver looks at one byte in 32 KiB of each large buffer, four times a second, and records when more has been
written. That needs nothing from the library. A fault's end now gives every message 1 s. The rule covers all faults of a link, the
services while their worker keeps up, and a `readmit` that both ends have asked for.

One gap is left. While another sender is in trouble, its half-arrived messages may hold a subscription's room, and the records cannot
show whether they do. The load's notices go to a subscription that is too large for that, and are judged without this allowance.

**Test.** `Checker.TileStaysStuckAcrossTheEndOfAFault` has the history that the test before it required to pass. Three more are beside it.

**Cost.** None in the library.
