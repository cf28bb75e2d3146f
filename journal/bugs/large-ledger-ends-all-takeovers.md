# Past 48 MB of ledger, no agent could take over

**Found** by a model-made test of limits. A job ran 51 stages of size 16,384, which take the room of 1,630 stages of 512 ranks. Then
it lost its supervisor's host. Ten new supervisors in a row said that no agent had given them a job, and all ranks were ended.

**Cause.** The whole ledger was one message, and so one line of Base64. A carrier closes on a line of over 64 MiB.

**Fix.** A carrier sends any long message in pieces of 1 MiB. That covers the new supervisor, a new agent and a candidate's fetch
alike. It also no longer moves all unsent bytes after each write. In that job, work now resumed after 10.2 s, in one run on crowded cores.

**What remains.** The ledger still grows with the stages, and a takeover reads all of it. Ended stages cannot just be dropped, since
the job's status indexes them. A candidate that must fetch a whole ledger has 5 s for that.

**Test.** `Carriers.PassALedgerThatIsLongerThanAnyLine`.
