# A replacement could not find a running job

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** The only survivor had moved, or sat at another port than the replacement's own hosts file
implied, or was outside a fixed sample of 128, or could not be reached by the replacement's parent.

**Cause.** A joiner looked only at listed addresses, took a roster only from the rank that it meant, and left
the search to its parent.

**Fix.** It calls back the ranks that call it, takes a roster from any running rank, tries the port after a
host's last, and asks every rank in turn. What is left: a survivor that has moved does not call a rank that
closed cleanly, so that rank cannot come back through it alone.

**Test.** `Finding.ASurvivorThatHasMoved`, `SurvivorsWhosePortsTheReplacementsOwnLineHasShifted`,
`AnyOneSurvivorOfALargeJob` and `ASurvivorThatTheParentCannotReach`. They were seen to fail on the released
code.

**Cost.** A waiting rank makes about one more call a second.
