# A tile waits for ever behind a blocked port

**Found by** a model-made fault test, with a firewall rule on the sender's listening port.

**How it showed.** Records and heartbeats passed on connections that the sender had dialled. The next tile stayed pending for ever.

**Cause.** A failed bulk dial counted only if *all* of the source's streams were stalled, and an idle spare never is. And a
stream that had been quiet for 7.7 s wiped the faults, although they were still coming.

**Fix.** A failed dial counts if any stream is stalled. If another stream works, the stalled one is closed and its chunks go
there. Faults are forgotten only after 7.7 s without one.

**Test.** `BlockedPort.OfATileSenderFailsBothEndsInTime`, on real processes.

**Cost.** None.
