# The simulator did not time a bad link that had a detour

**Found** by a model-made audit of the project's record.

**Cause.** When detours came, `error_deadline` began to skip the time in which a third rank could relay. Nothing took its place.

**Fix.** In that time, a matched message must move or fail within the same 8 s. Only another tile's arrival shows that a tile moves.
A pause of either end is left out. So is the link of 2,500 B/s, on which one message outlasts any deadline.

**Test.** The planted bug `keep-tiles-off-a-detour` trips it at seed 31, and in 53 of 5,000 schedules. The older rules failed 11 of those 5,000.
With nothing planted, it found 17 stalls in 50,000 ordinary schedules, where the older rule found one late error.

**The other excuses** that the audit named were read, and none was changed:

- The simulator's `no_stall` starts again when any fault ends or any message passes. The new check does neither, but needs a detour.
  With none, a tile can still wait for almost 20 s across the end of a fault without being flagged, here and in `landfall chaos`.
- `chaos views` lets either end of a victim's dead link be retired. That pair has had no route for 9 s, so one must go, and either is the fewest.
- The history's checker no longer takes a cancel to have won if an earlier one had taken its target along, and treats a twin that loses
  its rank inside `join` as dead. Both follow from the contract, and hide no late error or lost peer.

**Cost.** None. Only operations that took over 8 s are examined.
