# Knowing who is alive without a mesh

## The problem

A receive involves its sources, and a runtime posts receives from every rank. Direct heartbeats would
rebuild the full mesh. `trade-offs.md` has that side built and measured.

## Doubts, and who is vouched for

Each rank watches eight fixed neighbours, and a doubt floods over those links. The hard case is a rank
that goes together with all its watchers. "Suspect whoever has only suspect watchers" fails when the
dead watch each other. What works is to turn it round: search outward from oneself through undoubted
ranks. If a reachable rank were dead, the first dead one on its path would have a live watcher and a
working path for the doubt. So only the unreachable need probing, whatever the pattern of failure.

News is one counter for each rank, odd while doubted, merged by maximum. Keeping (accuser, accused)
pairs was rejected by arithmetic: a quarter of 512 ranks cut off would flood 49,000 entries.

## Leaving is harder than dying

A receive from any rank must survive a rank's clean exit and fail on its crash, but a closed port looks
the same after both. Telling everybody is a connection storm at the end of every job. Flooding alone
loses the news when the neighbours leave at the same moment. So a node may exit only when a rank that
*stays* has taken all its news, or when it knows that nobody stays. It walks the ring to find one. For
the same reason a refused dial proves a crash only for a peer whose connection has just broken.

## The clock

The engine's own clock advances at most three ticks a turn, so its own pauses count against nobody.
Unacknowledged frames run the same clock as an unanswered ping, so repair that makes no headway needs
no rule of its own.

Fault runs found what that first version missed:

| Found | Fix |
|---|---|
| A peer woke from a short pause behind a one-way cut, acknowledged old frames, and restarted the clock: errors after 11.7 s | A sign of life gives back half the timeout, unless the peer shows that it heard something recent |
| A link fell to 250 kbit/s, pings queued behind one chunk, and healthy peers were lost | Moving tile bytes count as life at both ends |
| News of a restart reset the deadline of a pending readmission | It keeps it |
| A readmission of a replacement timed out during a cut. The retry used a higher session number, which the replacement took for a loss | A failed first readmission keeps its number |
| A rank left, was restarted and readmitted, and an old receive from a set took its new life's message | Learning of the restart fails such receives |
