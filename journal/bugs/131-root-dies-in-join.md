# One kill of rank 0 at the start made the folder stale

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** Every restart of rank 0 was refused while the others still waited for it.

**Cause.** Rank 0 wrote `started` before it had passed on the roster, and a process that finds that file would
only ever replace.

**Fix.** The file is written after the roster has gone down, and a process that finds ranks still gathering
gathers with them. That is safe at any time, since a gathering ends only when every rank is in it.

**Test.** `Finding.RanksThatStillGatherAfterTheRootDiedWithTheRoster`. It was seen to fail on the released
code.

**Cost.** None.

**What the first fix broke.** A model-made review found that writing `started` so late failed a `join` if rank
0 had removed the folder after its own. That failure is now ignored
(`JobFolder.MayBeRemovedOnceTheRosterIsOut`).
