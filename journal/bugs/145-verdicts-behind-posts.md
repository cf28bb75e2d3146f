# A verdict waited behind a flood of `inspect` calls

**Found.** By a model-made test: 400,000 calls put a dead peer's error at 17 s.

**Cause.** News from the health thread and the movers shared one queue with the program's posts, and
each `inspect` built a snapshot.

**Fix.** That news has a queue of its own, which every turn serves. Consecutive `inspect` calls in
one turn share a snapshot.

**Test.** `Deadline.HoldsBehindAFloodOfInspectCalls` failed on the released library.

**Cost.** None.
