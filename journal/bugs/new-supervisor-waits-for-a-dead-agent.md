# A new supervisor waited 34 s for an agent that was gone

**Found.** By model-made tests of the agents and of whole jobs.

**Showed.** When the supervisor's host rebooted, or its agent was killed, that host's rank started
again after 35 s. Any other host took 4 s. Takeovers less than 34 s apart kept the host out for
good.

**Cause.** A new supervisor noticed a closed link only if the agent had called it, and began every
silence at zero.

**Fix.** After 4 s it starts an agent on trial, which takes the place only if it finds it free. The
ledger has each silence, in steps of 5 s. Where the user starts the agents, no trial can be made,
and the wait remains. Taking the end of the last supervisor's lifelines for that of its parent was
tried, and undone: a model-made test killed the supervisor while its agent stalled for 8 s, and that
living agent was ended. A lifeline to the parent itself would be proof.

**Test.** `agents/supervisors_host_reboots`, which takes 7 s, and
`agents/hiccup_beside_a_killed_supervisor`. `agents/killed_first_agent_is_missed` shows what is
left.

**Cost.** A login every few seconds to a host that is unknown, and up to six records for each lost
host.
