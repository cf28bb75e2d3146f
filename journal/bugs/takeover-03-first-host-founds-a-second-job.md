# A first host that booted before its network founded a second job

**Found.** By a model-made test of agents that were started by hand. The agent waited for the join
timeout and gave 255, and the real job never got that rank back.

**Cause.** The first host's agent looked for a running job once, for 1.2 s.

**Fix.** It goes on looking until its own job has voters. If it finds another launch with a
supervisor, it ends its own supervisor and ranks, and starts again as an ordinary agent.

**Test.** `faults launcher/first_host_boots_before_its_network`. That also covers a supervisor which
[could not print](takeover-01-full-disk-gives-status-0.md), and gave up on an heir after 2.5 s
although the other agents had yet to be started.
