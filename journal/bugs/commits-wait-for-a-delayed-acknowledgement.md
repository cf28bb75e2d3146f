# After a takeover, each commit waited 40 ms

**Found** by a model-made test of a job's age. Views took 0.06 s on its first day and 0.15 to 0.2 s on all others. That was first put
down to crowded cores, but it came in every run, and always with the first takeover.

**Cause.** The first supervisor of a detached job talks to its agents through ssh. Later ones use TCP, as do agents that the user
starts, and those sockets lacked `TCP_NODELAY`. A record of the ledger, or its answer, followed another small message, and so waited
for the delayed acknowledgement of that.

**Fix.** A carrier sets `TCP_NODELAY`. With four ranks, two commits in a view and one run each on two shared cores:

| | Views a second | A short stage |
|---|---|---|
| Before any takeover | 29 to 37 | 0.12 to 0.14 s |
| After one, without the fix | 5 to 10 | 0.31 to 0.38 s |
| After one, with it | 40 to 41 | 0.12 s |

**Test.** `Carriers.HoldNoMessageBackOverTcp`.

**Cost.** A few more small packets.
