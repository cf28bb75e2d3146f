# A second of TCP resets ended every rank

**Found.** By a model-made test of the agents, and by another of whole jobs under random faults.

**Showed.** A firewall in front of the launcher answered with resets for 1.2 s. All ranks were
killed, and the job gave 255. In front of one host, 4.7 s cost that host.

**Cause.** An agent took a closed carrier and one refused call for its supervisor's end. The
supervisor took 4 s without a call for the agent's.

**Fix.** Both need proof or the long silence: see [the rule](../only-proof-ends-an-agent.md).

**Test.** `agents/resets_end_no_rank`, `agents/resets_end_no_agent_started_by_hand` and
`agents/new_agent_spares_a_living_one`.

**Cost.** One more connection for each agent. If the launcher's host reboots, its ranks stay for the
whole 34 or 68 s.
