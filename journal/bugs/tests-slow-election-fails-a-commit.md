# A test takes a slow election for a job that stands still

**Found by** repeating the new fault scripts on crowded cores. `launcher/large_packets_block_the_election` failed in 10 of 48 runs.

**Cause.** A takeover did come, after 7.7 s in the run that was read. By then the pending commits had failed with `no_keeper`, which the test's program took as
fatal. The manual says to ask again, and promises 20 s. From reading, a candidate waits up to 4.9 s for a ledger that never comes.

**Tried.** [Half a second for a ledger that the majority can do without](../patches/short-wait-for-a-needless-ledger.patch) left 4 failures in 96, under less load. So
there is another slow path, which was not traced. Perhaps the bad host first wins itself. The patch has no test of its own, and did not ship.

**Fix.** In this script the ranks use `run_in_views`. It then held in 96 of 96 crowded runs, all within 18 s.

**Cost.** The script then caught less. On 0.6 it failed in 2 of 42 runs, where it had failed in 15 of 24, mostly with ranks that had exited.
[With the other hosts slowed](../scripts-that-changed.md#tests-that-changed-between-c1719084-and-573e922b) it fails there in 12 of 12.
`Elections.DoWithoutANewerLedgerThatNeverComes` tests the rule without chance.
