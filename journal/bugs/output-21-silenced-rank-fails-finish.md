# A rank that had silenced its output failed `finish`

**Found.** By a model-made test of the fix for `std::cout`, with which it came. Ranks other than the
first printed to a stream that was never opened, or set its state to bad. No run could finish.

**Cause.** A bad state counted as a failed write. So did printing to a `stdout` that was closed.

**Fix.** Only a failed flush of an open stream counts.

**Test.** output/silenced_cout_fails_finish.sh.

**Cost.** None.
