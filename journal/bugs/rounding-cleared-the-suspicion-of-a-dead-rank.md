# Rounding cleared the suspicion of a dead rank, and a commit failed after 10.7 s

**Found by** the simulator of whole jobs, in 5 of its first 4,000 schedules. Two of them were traced.

**How it showed.** A host fell silent while the other ranks waited for a commit. All lost it after 7.7 s, but some
withdrew that report, or made it only 1.5 s later. Their commits failed 10.4 to 10.7 s after the fault.

**Cause.** A rank that has not asked for the next view reports a loss only while the peer's proofs have stopped. The dead
peer's last proof keeps going round in the heartbeats, rounded to 4 ms at each hop. Just after the first loss, a copy
came that was one unit newer. It was 7.8 s old, but the detector took it for a late proof, and so cleared the suspicion
for another 1.5 s. Why such copies come just after a loss was not traced. A loss sends heartbeats between ticks, which
probably changes the rounding.

**Fix.** For a suspect, a heartbeat's proof counts as news only if it is over half a heartbeat period newer. Smaller
gains add up until they are.

**Test.** `FailureDetectorTest.KeepsItsSuspicionWhenTheLastProofComesAgainByAQuickerWay` fails without the fix.

**Not tried.** Failing a commit on any loss would have hidden the late report, which also delays the retirement.
