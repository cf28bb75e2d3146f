# After an outage, members that left handed nothing over

**Found** by a model-made attempt to break the handover. Release 0.4 loses the checkpoint too.

**Cause.** The outage ended the sessions, and only `next_view` readmits peers.

**Fix.** With no session, the leaver [makes calls](../one-rule-for-leaving.md).

**Wrong guesses.** That the leaver could [readmit all ranks](../patches/leaver-readmits.patch). It closed
in 24 ms and the checkpoint was still lost, since a session needs both ends to ask.

**Test.** `leavers_after_an_outage_keep_copies.sh`, `ARandomHistory`.

**Cost.** A member that leaves during an outage tries for `peer_timeout`.
