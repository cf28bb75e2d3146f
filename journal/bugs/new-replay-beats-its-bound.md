# `replay --link` ran faster than its lower bound

**Found.** By a model-made test of the operator's tools: a chain of records at 100 Mbit/s took a third
of its bound.

**Cause.** The bound charged each hop its size over the rate, but the shaper is a token bucket, which
passes 128 KiB at once after a rest.

**Fix.** On shaped links, `replay` and `bench` leave one burst out of each hop and of each link's load.
Priorities, and the bound for real links, are as before. A prepared part holds only the path's length,
so there a burst is left out for every transfer, which is safe and loose.

**Rejected.** A smaller bucket: it must hold a packet, so a record would still cross for nothing. The same
allowance on every link: it would loosen a bound that is right for real ones.

**Test.** `Commands.NoRunOnShapedLinksBeatsItsBound` failed without the fix, with 0.5 ms against 8 s.
`Plan.ABurstIsFreeOnEachHopAndOnceOnEachLink` checks the arithmetic.

**Cost.** On shaped links, a graph that its critical path limits shows a higher multiple of its bound
than in earlier versions, at the same speed. Compare `seconds` across versions.
