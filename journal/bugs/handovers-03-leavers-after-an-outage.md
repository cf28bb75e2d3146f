# After an outage, members that leave hand nothing over (open)

**Found** by a model-made attempt to break the handover. Release 0.4 loses the checkpoint too.

**Cause.** The outage ended the sessions, and only `next_view` readmits peers.

**Fix.** None yet. In [one attempt](../patches/leaver-readmits.patch) the leaver readmits all ranks
first. It closed in 24 ms and the checkpoint was still lost, since a session needs both ends to ask.
To wait for that would hold `close` until the others' programs call `next_view`. A fix needs a
connection outside the sessions, which was not tried.

**Test.** `leavers_after_an_outage_keep_copies.sh`, marked as a known issue.
