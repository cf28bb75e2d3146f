# A rank with few sockets was lost behind a limit on calls

**Found by** the simulator's large schedules.

**How it showed.** Ranks that waited for it lost it, with "no answer on the path from this rank, although it is running".

**Cause.** Their probes were dropped, so they asked it to call back. Each such call keeps one of a few sockets for a second, so
it reached only some tens of them in time.

**Fix.** It also probes whoever asks, and answers by relay with the time at which that last worked. The time is counted back from the
asker's own stamp, so it predates any fault. Probes for a rank's own verdicts go first.

**Tests.** `Firewalls.ThatLimitCallsToARankWithFewSockets...` in the simulator, and `FlowFault.ARankWithFewSocketsThatTakesNoCalls...` on 56 real processes.

**Cost.** A kind of notice, and a probe every 2 s for each rank that asks.

**Still open.** The expected failure has a rank with 24 sockets and a core every 0.8 s, and 129 peers that all need a connection for
data through 10 calls a second. It can then probe only a few in each turn. And the firewall needs 13 s to admit them, in which the
last see what a cut shows: 7.5 s of dropped calls. Only if the rank dialled for its peers could that be told apart.
