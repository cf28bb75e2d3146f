# A replacement's revocation missed a rank that had readmitted it

**Found.** By `simulate --bundles --shards --seed 7408434`, which fails on 00bbf9f0 too. A receive
on a revoked channel waited until the job closed.

**Cause.** A replacement that most ranks have yet to readmit tells only those with which it is in
session, and it counted a rank from that one's first `sync`. The path lost this frame. The rank had
its answer and was done, and neither had a message that would have called for another connection.

**Fix.** The replacement also tells each rank with which it has had a connection. What it queues
there is delivered only within a session, so a rank that has not readmitted it still hears nothing.

**Test.** `Revocation.OfAReplacementReachesARankWhoseFirstFrameAfterReadmittingItIsLost`.

**Wrong guess.** Telling at the first `sync` changed nothing. The trace shows a frame when it is
written, and I took that for its arrival.
