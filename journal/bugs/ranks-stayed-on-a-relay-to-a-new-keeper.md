# Ranks stayed on a relay to a new keeper

**Found** by the seeds 7013867 and 9001547 of `simulate-plane`. Most ranks crashed after a change of `landfall keeper`, which saw
only some of those crashes, and so waited for the operator. It looked like a window of a few seconds, but it had no end.

**Cause.** A rank that first reached the new keeper through a relay went on dialling only the old one's address, and the relay
answered each time. Without a direct line it opened no lifeline.

**Fix.** A rank that has met another keeper through a relay tries each of the keepers' addresses first in turn.

**Test.** `TwoKeepers.LeaveNoRankOnARelayThatItNoLongerNeeds`, which fails without the fix.
