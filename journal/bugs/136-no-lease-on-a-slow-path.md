# No lease ever held on a very slow path

**Found by** a model-made test with a `peer_timeout` of 30 s and a round trip of 4.4 s.

**How it showed.** Every transfer hung, with no error.

**Cause.** A lease lasts 4 s from the date of a proof, and a proof is a round trip old when it comes. The detector's limit
grows with the timeout, so it was content, and nothing bounded the wait for a lease.

**Fix.** That wait has the detector's deadline, and the error names the round trip. A tick that is late for want of a core
starts the count again, since on crowded cores leases lapse for long among healthy ranks. So does a steady flow of bytes: a
model-made test of the first version lost a peer whose own records had filled a queue of 8 s, which used to cost only time.

The transfers fail rather than complete. For them to complete, the lease would have to grow with the timeout. A replacement's
`join` waits out the lease of every rank that it cannot reach, so a debugger's timeout of ten minutes would hold it for
seven. That was not built, and a round trip of over about 3 s stays unusable whatever the timeout.

**Test.** `DeepQueues.ThatOutlastEveryLeaseFailATransferInTime`, which fails without the deadline.

**Cost.** 16 bytes for each peer.
