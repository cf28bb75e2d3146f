# After a cut, the most urgent call-backs came last

**Found by** `SynLimit.IsNotTrippedForGoodByAShortCut`, which failed after an unrelated change had moved its random draws.
With other seeds it then failed 5 runs of 10.

**Cause.** After a cut of 4.95 s, 55 ranks ask one host to call them back, and the oldest of their proofs has 0.75 s left. The
host makes 40 such calls a second, and made them in rank order. A request was repeated only every 0.4 s.

**Fix.** A request says how long the probes have gone unanswered, and the longest goes first. In the last 0.7 s it is
repeated at every tick. The test then passed with 12 seeds of 12.

**Cost.** Up to five more small notices for each bad path.
