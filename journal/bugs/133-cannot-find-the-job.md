# A replacement could not find a running job

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** The only survivor had moved, or sat at another port than the replacement's own hosts file
implied, or was outside a fixed sample of 128, or could not be reached by the replacement's parent.

**Cause.** A joiner looked only at listed addresses, took a roster only from the rank that it meant, and left
the search to its parent.

**Fix.** As a last resort it calls back the replacements that call it, takes a roster from any running rank, tries the port after a
host's last, and asks every rank in turn. A replacement also calls the ranks that have closed,
once a second, since one that comes back could not find it otherwise.

**Test.** `Finding.ASurvivorThatHasMoved*`, `SurvivorsWhosePortsTheReplacementsOwnLineHasShifted`,
`AnyOneSurvivorOfALargeJob` and `ASurvivorThatTheParentCannotReach`. They were seen to fail on the released
code.

Two of the scripts that found it still fail, after the replacement has found its job, since they predate [the wait](074-receives-from-an-old-life.md). In one, the old
process's host refuses all calls and nobody restarts its second rank, which could be a firewall's doing. It passes if that rank is restarted too. In the
other, the rank that is cut off from the survivor must join as well. It passes if the cut heals once the other rank has joined, as in the test.

**Cost.** A waiting rank makes about one more call a second.

**What the first fix broke.** A model-made review on real processes found that calling back at once let a
leftover of an earlier run capture the next run, whose ranks then took its messages. The two cannot be told
apart while a listed rank may still come. So only a replacement is called back, and only just before `join`
would fail: through a survivor that has moved, a join takes nearly all of `join_timeout`.
`Runs.ALeftoverThatCallsDoesNotCaptureTheNextOne` shows it.
