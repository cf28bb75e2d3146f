# A majority that is always heard just too late hangs every receive

**How it showed.** A model-made review ran 512 simulated ranks, with round trips of 1.8 s and no fault. A transfer was still
pending after 30 s. Without a log it took 7.2 s.

**Cause.** Each hop ages a proof by a round trip. Receives are held back once the majority's proofs are 7.7 s old, but peers
were lost only at 8.2 s plus a round trip. Proofs that kept coming at an age between the two allowed neither.

**Fix.** The time to the verdict counts from when the lease could last be used, if that is earlier.

**Test.** `FalseLoss.NotFromAMajorityThatIsAlwaysHeardLate` demands that both ends complete.

**What is left.** The peer is healthy, so its loss is a known issue. A rank whose lease is old could call distant ranks, which
would shorten the paths. A longer lease is no way out, since a replacement waits only for the present one.
