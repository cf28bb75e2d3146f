# A replaced process acknowledged fences

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** A hung process lingered on its listed port after it had been replaced. The next replacement
took its stale roster and its acknowledgement, returned at once, and the real survivor then completed a
receive from the old life. `status` showed the lingering process too.

**Cause.** `Sessions::judge` looked only at whether the node was closing.

**Fix.** A process that knows that it is replaced answers `wrong_peer` to `join`, `roster`, `fence` and
`status`, and a fence counts that as no acknowledgement. One that has not heard yet still answers, which is
the open case of a partition.

**Test.** `Rejoin.AReplacedProcessGivesNoRosterAndAcknowledgesNoFence`. It was seen to fail on the released
code.

The script that found it stops at its first replacement, which is refused because the hung process still answers. With `LANDFALL_EVICT=1` for
that one, it passes.

**Cost.** A replacement that can find nothing but such leftovers fails to join.
