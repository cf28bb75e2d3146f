# A busy peer was lost to a short silence

**Found** on crowded cores, by `Storm.OfDialsToASlowRankLosesNobody`, `DenseStart.OnTwoCoresLosesNobody` and `stress/a_rack_is_cut_off`:
"no progress for 7.5 s (it does not answer)". c8457b1c cannot give that verdict.

**Cause.** After a wait of 7.5 s with no fault, a silence of only 2.5 s decided.

**Fix.** With no fault, it takes a silence of 6.6 s and then another.

**Test.** `StallTimer.AShortSilenceLateInALongWaitIsNoVerdict`. c8457b1c and the fix also ran side by side, beside spinning processes.
Both passed `Storm` with 10 and 20 of those on a core, and both failed it with 30, by "no answer". Both failed `DenseStart` and `SynLimit`
at each load, the latter with up to 6,262 and 10,605 calls for 756. Those failures are older, and are not fixed.

**Cost.** None for a healthy message.
