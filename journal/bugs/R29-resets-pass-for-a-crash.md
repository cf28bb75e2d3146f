# A firewall's resets passed for a crash

**Found.** `OneWayResets.LoseNobodyWithinALongTimeout` failed once under ThreadSanitizer, and was
listed as a rare known issue with no test.

**Cause.** A long timeout is waited out only if a connection's reset may have answered a packet.
Both halves of that judgement assumed that the reset is seen at once:

- The time since the last data was measured when the thread looked, not when the reset came. A
  thread that was 0.1 s late took the reset for unprovoked.
- If a heartbeat was written first, the write took the socket's error. The next read then returned
  0, which passed for the orderly end that a dead process's kernel sends.

**Fix.** The quiet time ends at the last packet that the connection received. A read of 0 counts as
an orderly end only if no call has been told of a reset.

**Test.** `OneWayResets.LoseNobodyIfTheyAreReadLate` and `LoseNobodyIfTheyAreReadAfterAPause` stop
the readers for 1 and 4 s. Each failed 10 of 10 before. With the fix they, the old test and
`LongTimeout.HidesNoCrashOnAnotherHost` passed 120 of 120, 40 at once on three crowded cores, and 20
of 20 under ThreadSanitizer.

**Wrong guesses.** I took the first half for the whole cause. With either half of the fix alone, the
new tests fail 20 of 20. A model-made test of the fix then found a third form (exits 8): any reset
from a peer that had been silent for 2.5 s counted as a crash, so a pause followed by resets lost it.
That rule is deleted. `exits/resets_after_pause_lose_peer` now holds 20 of 20, and
`HidesNoCrashOnAnotherHost`, for which the rule was made, 300 of 300.

**Cost.** A healthy connection does nothing more. With a timeout over 6 s, a crash whose reset comes
before any later packet waits for that timeout, as one with unacknowledged bytes did already. After
a stop of 0.15 s, 16 of 480 kills went unseen for over 10 s under a timeout of 60 s, against 7 of 480
before. That was measured before the third change. With the default timeout none of 192 did.
