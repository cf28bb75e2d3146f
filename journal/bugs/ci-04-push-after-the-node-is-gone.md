# `inspect` pushes to a ready queue after its node is gone

**Found.** By repeats of the timed tests. `HalfAlive.AStuckControlThreadIsLostByItsNeighbour` ended in SIGSEGV in 9 of 900 runs.

**Cause.** The job of an `inspect` call does not run the callback. It hands it to an `OrderedQueue`, which pushes to the
program's queue again, perhaps after the node is gone. The test's queue only forwards to a pool, and was destroyed right after
the node, as the manual allows. A queue that runs its own jobs, or that overrides `shared_state`, is safe.

**Still open.** `LatePush.NotFromAnInspectionOnceItsNodeIsGone` shows it every time. No patch was tried. Two ideas were rejected
on reading. Pushing to the ordered queue from the control thread leaves its own second push, when another inspection arrives
during a callback. An ordered queue that runs at once, like the store's, would recurse for as long as inspections keep arriving.

**The test** is about a stuck control thread, and now waits for its inspection.

**Its clock began too early.** So did that of the two `HalfAlive` tests without descriptors. The director marked the fault as
soon as it had started the ranks, so the 10 s included their start, their join and, in those two, a sleep of 1 s. The error
takes 7.8 s. Under ASan on crowded cores, the first failed 85 of 200 runs, after a start of some seconds. Each rank now waits
until the clock has started, and only then causes its fault. The limit is still 10 s.

**Cost.** None.
