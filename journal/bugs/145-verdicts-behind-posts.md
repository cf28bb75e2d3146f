# A verdict waited behind a flood of `inspect` calls

**Found.** By a model-made test: 400,000 calls put a dead peer's error at 17 s.

**Cause.** News from the health thread and the movers shared one queue with the program's posts, and
each `inspect` built a snapshot.

**Fix.** That news has a queue of its own, which every turn serves. After the first 16 `inspect` calls in
a backlog of posts, those of one turn share a snapshot. Sharing only among consecutive calls, which came first, left a
send behind a million calls and other posts to fail after 22 s.

**Test.** `Deadline.HoldsBehindAFloodOfInspectCalls` and `HeavyDeadline.HoldsForAPostBehindAFloodOfInspectCallsAndPosts`
failed on the released library.

**Cost.** A shared snapshot may show posts that followed its call.

**A burst of revocations** delayed verdicts too, and passed the bound on memory: the health thread
queued a notice for each, with its reason. At most 4,096 are now on their way to the engine, and the
rest wait in the log. `Flood.OfRevocationsBehindABusyControlThread` failed on the released library.
In such a burst, a rank may learn of a revocation after its reason is forgotten.

The engine's own notices to the health thread were unbounded too, and each log's one set held two tables as it grew. Now
16,384 are on their way at most, and the sets are in 61 parts. `HeavyMemoryBound.HoldsUnderABurstOfRevocations` checks
two million, but passes without the parts, since the two logs seldom grow together.
`MemoryBoundDeathTest.HoldsAtEverySizeOfALogOfRevocations` fails without them. A record still waits for the revocations that came before it, as it must.

**Still open.** Ten million pending receives take over 10 s to fail. The verdict comes at 7.7 s, and failing them took
3.5 s more on a loaded machine. Nearly half of that is a cache miss as each tag leaves its hash table, and a quarter
is the miss on the next operation. Erasing the tags afterwards would help this case, but the limit of 2^24 operations
leaves 137 ns for each, and every one must be unlinked and queued by the one thread that owns it. The verdict cannot come
sooner, or a pause of 5 s would lose a peer. On a loaded machine, queueing ten million errors took 9.9 s with random
tags, 3.8 s with consecutive ones and 1.7 s with one tag, which erases nothing from any table. So even with no table the limit
would take 2.9 s, of the 2.3 s that there are. A fix needs several threads to own the operations, or a lower limit.

A second attempt left every tag in its table, which is the most that erasing them afterwards could gain. These are seconds from
the fault to the last error, with one worker, on a loaded machine:

| | Queued | Its callback has run |
|---|---|---|
| 10 million, as it is (two runs) | 10.8, 11.6 | 13.1, 13.5 |
| 10 million, nothing erased (two runs) | 8.6, 9.0 | 11.9, 12.3 |
| 16.7 million, nothing erased (one run) | 9.7 | 15.6 |

So it would queue the errors in time, with little to spare at the limit, but the program would still hear of the last ones late.
I left it out: a sweep would have to spare the tags that the next session has taken up again, in the code that every message passes.
