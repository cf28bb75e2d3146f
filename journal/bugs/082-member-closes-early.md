# A barrier went on waiting after a member had closed without entering

**Found by** a model-made test of the collectives.

**How it showed.** Rank 2 closed, rank 1 entered a barrier, and rank 0 entered 15 s later. Rank 1 knew of the
departure after 0.5 s, and its barrier failed after 15 s.

**Cause.** The guard, a receive from all members, failed only when the last of them had left, since a member
may leave once its part is done. Only a real send or receive noticed one that left sooner.

**Fix.** No member can finish before the root has every contribution. So the guard of a barrier or reduction
now reports the first departure. A rank that has not sent its contribution fails at once. One that has cancels
that send, which asks the parent. If the cancel wins, the leaver cannot have finished. If it loses, the parent
has entered, and applies the same rule.

**Wrong guess.** Failing whenever the send is still unconfirmed would be wrong. A fast member's departure
travels in heartbeats, and can overtake the confirmation.

**Test.** The eight cases of `MemberThatLeft` hang without the fix.

**Cost.** One more receive and one cancel for a collective that is pending when a member leaves.

## The other half of the report is a wait, and no hang

A member is restarted before the first collective. Rank 1 readmits it and enters, while rank 0 has done
neither. The report takes that barrier for one that cannot succeed. It can: rank 0 readmits, enters, and all
three finish. To rank 1 this is the documented recovery with a slower rank 0, so any deadline would fail
recoveries and restarts at start-up that work today. It is the contract's live peer that has not posted.
`CollectiveFaults.AFirstBarrierWaitsForALateMemberToReadmitAReplacement` replaces the expected failure: it
waits for 11 s and then checks the sum.
