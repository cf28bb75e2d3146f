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

The engine's own clock advances at most 1 s a turn, so its own pauses count against nobody.
Unacknowledged frames run the same clock as an unanswered ping, so repair that makes no headway needs
no rule of its own.

Fault runs found what that first version missed:

| Found | Fix |
|---|---|
| A peer woke from a short pause behind a one-way cut, acknowledged old frames, and restarted the clock: errors after 11.7 s | At first, a sign of life gave back half the timeout. Now only a round trip answers a probe: see [error-deadline.md](error-deadline.md) |
| A link fell to 250 kbit/s, pings queued behind one chunk, and healthy peers were lost | Moving tile bytes count as life at both ends |
| News of a restart reset the deadline of a pending readmission | It keeps it |
| A readmission of a replacement timed out during a cut. The retry used a higher session number, which the replacement took for a loss | A failed first readmission keeps its number |
| A rank left, was restarted and readmitted, and an old receive from a set took its new life's message | Learning of the restart fails such receives |

Keeping the number of *any* session that never began would be simpler, and is wrong. In seed 179584 a
rank is paused with the other's acceptance unread. It wakes into the session, which the other has
given up but still counts as unused. So it is told "not yet" where it should be told "lost", and its
sends wait for a readmission that may never come. Only a replacement's operations are meant to wait so.

## One cut link

The overlay vouches for a rank, not for each path to it. Two ranks that only waited for each other
never noticed that their own link was cut, which is a hang.

| Option | Cost | |
|---|---|---|
| A standing connection to each awaited peer | The mesh | No |
| Dial every awaited peer within 3.5 s, to keep the 10 s | 146 dials a second among 512. At the 0.05% of a core that one a second cost, 7% | No |
| Take the awaited peers in turn | If 1,000 ranks await only rank 0, it gets every one of their dials | No |
| Take *all* ranks in turn, and dial those that are awaited | No rank gets more than 10 calls a second on average | Built |

So the wait is bounded but grows with the job: 10 s holds up to about 16 ranks that all await each
other, and a round takes up to 8.5 minutes among 512. At 2.5 dials a second, an idle rank with 511
awaited peers took 0.27% of a core against 0.16% before, so jobs of over 32 ranks dial once a second.

## Walking only the peers that need it

A tick now looks at the peers that have a connection, a dial, a running clock or no voucher. A dial,
a call or a change in the overlay puts a peer on that list. Three alternating runs, at e1c5389 and at
e25f4db, which also has the spot checks:

| | Before | After |
|---|---|---|
| `notice`, `50k-in-512`, p99 in us | 135, 95, 118 | 115, 74, 84 |
| `notice`, `50k`, p99 in us | 115, 65, 59 | 121, 88, 87 |
| `idle`, `511-peers`, percent of a core | 0.24, 0.23, 0.26 | 0.32, 0.23, 0.21 |

The large job no longer costs latency. The spot checks use the idle CPU that the walk gave back, but
their cost does not grow with the job.
