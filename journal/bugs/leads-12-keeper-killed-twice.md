# A third keeper never became sure

**Found** by a model-made test of suspected losses ([find 12](../finds/leads.md)).

**Cause.** A legacy was bound to the first keeper that a rank met, even if that ended without using
it.

**Fix.** A keeper's notices say whether it was ever sure. One that is seen to end before that passes
the legacy on.

**Test.** `Keepers.PassOnALegacyThatTheyHaveNotUsed`, `.InheritNothingPastOneThatMayStillRun`,
`leads/keeper_killed_twice`.

**Cost.** None.
