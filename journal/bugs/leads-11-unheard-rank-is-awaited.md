# A member that never reached a new keeper was awaited for ever

**Found** by a model-made test of suspected losses ([find 11](../finds/leads.md)).

**Cause.** Only ranks that had reported to this keeper could become overdue.

**Fix.** Every member of the view is due to report. If too many are overdue to be retired, requests
fail with `no_keeper`.

**Test.** `Keepers.RetireAMemberThatTheyHaveNeverMet`,
`.SayThatTheyAreStuckIfMostMembersAreUnheard`. In `leads/unheard_rank_is_awaited` the rank now stays
a member, since it remembers the keeper's address and reports through others.

**Cost.** None.
