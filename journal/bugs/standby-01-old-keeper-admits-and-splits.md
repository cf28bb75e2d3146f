# An old keeper admitted replacements, and split the job

**Found** by a model-made test of standby keepers (finds 1 and 2).

**Cause.** Filling a vacancy counted as harmless, so a keeper that had been replaced did it with no
anchor heard. Later restarts then made its anchors count as dead.

**Fix.** Every change of holders needs an anchor that is heard. A replacement then waits until an
anchor has reported its entry.

**Test.** `old_keeper_splits_the_job.sh`, `old_keeper_admits_replacement.sh`,
`Keepers.FillNoVacancyUnlessTheyHearAnAnchor`, and
`Keepers.InheritNothingFromReplacementsThatNoAnchorKnows` for a form that was found by reading.

**Cost.** A replacement's `join` waits for one report of another rank.
