# A result in `std::cout` was lost with the checkpoint

**Found.** By a model-made test of the rule for output. The program had called
`sync_with_stdio(false)`, and the disk was full.

**Cause.** `finish` flushed only C's `stdout`.

**Fix.** It flushes `std::cout` too, on the caller's thread, since such a stream has no lock.

**Test.** output/result_in_cout_is_lost_with_the_checkpoint.sh.

**Cost.** For such a program, the call may block as its own `flush` would.
