# A readmission could leave an operation waiting for ever

**Found** by fresh schedules of flows: seeds 73010320, 73006693 and 73077298.

**Cause.** A rank ignored the notice that a peer's `readmit` had failed, and then began that session on a call which came late.
And revocations were owed to a readmitted peer only once a connection had synced, so a cut just then lost them.

**Fix.** The notice voids that session. Revocations are queued when a session begins.

**Test.** `Seeds.WithALateCallOfAFailedReadmissionHangNothing` and `Seeds.WithACutRightAfterAReadmissionLoseNoRevocation`.

**Cost.** None for a healthy message.
