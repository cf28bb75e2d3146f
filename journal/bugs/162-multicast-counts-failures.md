# Each good multicast to one receiver counted as a failure

**Found by** a model-made test of the collectives: 200 failures after 100 successes.

**Cause.** A finished collective cancels its guard, and a cancelled receive from one peer is counted.

**Fix.** A guard is never counted.

**Test.** `Multicast.ThatSucceedsCountsNoFailure` fails without the fix.

**Cost.** None.
