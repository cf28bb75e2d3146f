# Past 48 MB of ledger, no agent could take over

**Found** by a model-made test of limits. A job ran 51 stages of size 16,384, which take the room of 1,630 stages of 512 ranks. Then
it lost its supervisor's host. Ten new supervisors in a row said that no agent had given them a job, and all ranks were ended.

**Cause.** The whole ledger was one message, and so one line of Base64. A carrier closes on a line of over 64 MiB.

**Fix.** A carrier sends any long message in pieces of 1 MiB. That covers the new supervisor, a new agent and a candidate's fetch
alike. It also no longer moves all unsent bytes after each write. In that job, work now resumed after 10.2 s, in one run on crowded cores.

**What remained** was that the ledger grew with the stages: see [the second fix](ledger-keeps-every-roster.md).

**Test.** `Carriers.PassALedgerThatIsLongerThanAnyLine`.
