# A hiccup lost a slow or distant peer in the middle of its repair

**Found** by the simulator's scripts of starved ranks, and by large seeds 7023 and 7125.

**Cause.** The verdict fell at 6.6 or 7.5 s whatever the newest attempt was doing. Once evidence had been gathered it never lapsed, so faults
from before a path healed still counted while the pair waited for a socket.

**Fix.** [One verdict](../one-verdict.md) at 7.5 s, on evidence of the last 4.1 s. Slow steps of a repair hold it until 9 s at most.

**Test.** The `FalseLoss` scripts in `tests/sim/scripts/verdicts_test.cpp`, and two new `StallTimer` tests.

**Wrong guesses.** I counted resets of a rank with a turn every 0.55 s as fixed, because the script's one seed passed. A third of its seeds
still lose the peer. Each other script was then run with 18 more seeds.

**Cost.** A path whose attempts fail at once is reported after 7.5 s, and no longer 6.6.
