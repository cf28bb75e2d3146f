# A closing rank kept the last departures to itself

**Found by** a simulator's test, when an unrelated change moved its wake-ups.

**How it showed.** Three ranks closed together with a dead link between two of them. One of those two then took 6.8 s to close, and not 1.2. The test had one seed, which was a lucky one: 11 of 20 failed.

**Cause.** The third rank went as soon as both had echoed its own departure. It had heard of theirs by then, but news waits a moment before it is passed on, so one of them never learned that the other needed no farewell.

**Fix.** A rank sends a last heartbeat if it has news that it has not spread.

**Tests.** `Routes.AJobWithADeadLinkClosesInUnderThreeSeconds` now has 20 seeds.
