# A new supervisor waited 34 s for an agent that was gone

**Found.** By model-made tests of the agents and of whole jobs.

**Showed.** When the supervisor's host rebooted, or its agent was killed, that host's rank started
again after 35 s. Any other host took 4 s. Takeovers less than 34 s apart kept the host out for
good.

**Cause.** A new supervisor noticed a closed link only if the agent had called it, and began every
silence at zero.

**Fix.** After 4 s it starts an agent on trial, which takes the place only if it finds it free.
Where the user starts the agents, it goes by the others' word that the last supervisor has closed
its lifelines. The ledger has each silence, in steps of 5 s.

**Test.** `agents/supervisors_host_reboots`, which takes 7 s, and
`agents/killed_first_agent_is_missed`.

**Cost.** A login every few seconds to a host that is unknown, and up to six records for each lost
host. If a supervisor crashes, and its host is cut off for 4 s from that very moment, an agent that
the user has started there is given up.
