# A cancel is slow among many distinct sets of sources (open)

**Found.** By `Heavy/Depth.CancellingReceives/50000On512Ranks`, which CI leaves out. It ran for 237 s, and then rank 0
overflowed its control thread's stack.

**Cause.** Since a cancel spreads through overlapping sets of sources, it looks at every set on its tag, in one turn. The release
did not spread it, and let messages slip into other receives, which is worse. With 50,000 sets, a cancel of the oldest receive
took a turn of 1.4 s, where the test allows 20 ms. Cancelling newest first is quadratic.

The overflow is probably the test's own, though I have no backtrace. A wait times out and closes the node, and the meter then posts
again from inside each refusal. The same cancels without the long wait do not crash.

**Not fixed.** I made no attempt. The sets would need an index by their newest receive, and the spreading would have to take several
turns while the matcher offers none of the receives that it has yet to reach.

**Test.** `ManySets.OnOneTagLetNoCancelHoldUpARecord` is expected to fail. The heavy test is unchanged, and fails.
