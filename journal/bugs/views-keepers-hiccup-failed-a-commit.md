# A cut of the keeper for under 5 s failed a commit

**Found** by the seeds 7005650 and 7010741 of `simulate-plane`, two of about 12,000.

**Cause.** The ranks' calls got through 1.2 s after the cut, just as their commit had waited for `peer_timeout`. The keeper told the
first four that it heard too few ranks, which was true for 16 ms more. They took that for the answer to their last call.

**Fix.** The first answer after a silence is never the last. The limit of 8 s stays.

**Test.** `AWholeJob.KeepsItsViewThroughTheLongestHiccupOfItsKeeper` has both seeds, which fail without the fix. A seed means
little on other code, but 280 scripted cuts of 4.2 to 4.98 s never hit that moment.
