# A verdict waited behind a flood of `inspect` calls

**Found.** By a model-made test: 400,000 calls put a dead peer's error at 17 s.

**Cause.** News from the health thread and the movers shared one queue with the program's posts, and
each `inspect` built a snapshot.

**Fix.** That news has a queue of its own, which every turn serves. Consecutive `inspect` calls in
one turn share a snapshot.

**Test.** `Deadline.HoldsBehindAFloodOfInspectCalls` failed on the released library.

**Cost.** None.

**A burst of revocations** delayed verdicts too, and passed the bound on memory: the health thread
queued a notice for each, with its reason. At most 4,096 are now on their way to the engine, and the
rest wait in the log. `Flood.OfRevocationsBehindABusyControlThread` failed on the released library.
In such a burst, a rank may learn of a revocation after its reason is forgotten.

**Still open.** Ten million pending receives take over 10 s to fail, one by one. A post waits behind
the program's earlier ones, so a send behind a million `inspect` calls that alternate with other
posts failed after 22 s. And two million revocations still made a rank grow by 80 MiB, where 78 are
promised, and held a record for 3.3 s on a loaded host.
