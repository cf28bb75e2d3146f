# Each good multicast to one receiver counted as a failure

**Found by** a model-made test of the collectives: 200 failures after 100 successes.

**Cause.** A finished collective cancels its guard, and a cancelled receive from one peer is counted.

**Fix.** A guard is never counted.

**Test.** `Multicast.ThatSucceedsCountsNoFailure` fails without the fix.

**Offers.** Following a lead of a model-made test, I found that an open offer which ended with its peer or its channel was
counted too, and then again if it was accepted. So was a message that a subscription could not take. Neither is an operation
of the program, and neither is counted now. `Offers.CountAsFailuresOnlyIfTheirReceivesFail` counted 3 for 1 before.

**Cost.** A message that is too large for a subscription counts only at its sender.
