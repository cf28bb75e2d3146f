# `replay` gave its error after 13 s

**Found.** By a model-made test that stopped a second rank 6 s after the first, and by one that cut
a rank off one way.

**Cause.** A failed rank closed its node before it printed anything, and closing waits for every
peer until it is lost too.

**Fix.** A failed rank gives closing one second. Then it prints the cause and exits. Its revocation
has gone out by then.

**Test.** `Commands.ASecondStoppedRankDelaysNoExit` failed on the released command.

**Wrong guesses.** Printing before closing is not enough, since the exit is promised within 10 s
too.

**Cost.** A peer may see such a rank's end as a crash, after it has had the real cause.
