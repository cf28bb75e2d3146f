# After a takeover, the first host is called thousands of times a second

**Found.** By a model-made test of the launcher, [its simulator](../the-launcher-in-the-simulator.md).
Schedules in which the first host came back took minutes of real time, where others took 0.1 s.

**How it showed.** The agents are started by hand, and another host has taken over. Once the first
host has an agent again, it takes 13,240 calls in 3 s from the supervisor's agent, on real processes
of 0.6. Each is a connection and a handshake. No answer is wrong, so no test had noticed.

**Cause.** The supervisor's agent calls the first host, so that an agent there founds no second job.
Its pause was `pulse_period / 2`. That is one second, counted in whole seconds, so its half is 0.
Each answer woke the agent's loop, which made the next call.

**Fix.** The period is halved in milliseconds. The same job then makes 6 calls in 3 s. A search of
`tools/launch` for other divided periods found none.

**Test.** tests/faults/agents/first_host_is_called_without_a_pause.sh, and
`ALaunchedJob.CallsItsFirstHostOnlyNowAndThen`. Every simulated schedule now has the rule
`no_storm_of_calls`, but on a slow network this loop stays below its limit.

**Cost.** None.
