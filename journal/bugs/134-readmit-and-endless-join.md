# `readmit` failed as the replacement started, and another rank's restarts held up a `join`

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** `readmit` failed with "another process has its address" 0.3 s before that process joined. A
`join` with a timeout of 10 s took 46 s beside a rank that restarted every 3 s.

**Cause.** A joining process at the old address counted as a stranger. Every new process that acknowledged a
fence began the lease's wait again.

**Fix.** A readmission waits for a joining process. A process that is still joining has vouched for nobody, so
it does not move the wait once its rank has acknowledged. Restarts after `join_timeout` end the join.

**Test.** `Rejoin.AReadmissionWaitsForAReplacementThatIsStillJoining` and
`IsNotHeldUpByAnotherRankThatKeepsRestarting`. They were seen to fail on the released code.

**What a later fix changed.** Since `join` waits out a dead rank's refusals, it takes 7 s in the first test, and a readmission has 7.7 s. The test was
changed to close that rank, which a model-made review found weaker. A second test kills both ranks again, with a `peer_timeout` of 9 s for a margin.

**Wrong guesses.** Letting a readmission wait for as long as a claimant answers at the old address. The simulator showed a `readmit` that was pending for 39 s
after its peer's crash, against the 10 s.

**Cost.** None.
