# A supervisor's host that dropped large packets was never replaced

**Found** by a model-made test of the agents. That host got a wrong MTU, in a job whose commits had notes of 3,000 bytes. There was
no commit and no takeover for over 3 minutes.

**Cause.** A candidate fetched the newest ledger of all who answered. Only the bad host had the last record. Its short answers came,
and its records never did.

**Fix.** Only the ledgers of orphans count, since only they vote. One that fails to give its ledger is left out of the next poll.

**Cost.** None.

**Test.** `Elections.DoWithoutANewerLedgerThatNeverComes`, and `launcher/large_packets_block_the_election` on real processes,
which failed in one run of three on 0.6: the bad host must answer before the last of the others.

**What remains.** If the host also takes no large packet, the ranks' commits may never reach its keeper. Then no record is late, and
nobody takes over. A long pulse would show that, but would cost each job 9 KB a second for each host.
