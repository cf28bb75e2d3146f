# The new limit on joins held up urgent and healthy gets

**Found.** By a model-made test of the fixes: see ../finds/blocks.md.

**Cause.** Less urgent fetches could fill the hard limit of 256 (find 1), and fetches of slow pages
kept their places (find 2).

**Fix.** Only fetches that are at least as urgent count. A line in which nothing ends for 0.5 s is
let through, and its owner then holds as much as in 0.4.

**Test.** The two scripts in tests/faults/blocks.

**Cost.** A timer while fetches wait.
