# The launcher gave a host up too late, or too soon

**Found** by a model-made test of what earlier releases had left open. The third was seen while reading.

**Cause.** A rank with a full pipe never counted as silent. Any answered probe excused a dead
connection for two minutes. And the deadline counted silence, which begins up to 2 s before an outage
and ends up to 4 s after it, so an outage of 25 to 30 s could end ranks.

**Fix.** `launch::Silence` has all the rules. Silence counts behind a full pipe too, until a probe is
answered or more output comes than ssh can hold. A connection gets longer than the deadline only
after a probe has had to wait. Hosts pulse every second, and a probe that fails is repeated sooner.

**Test.** `unread_output_hides_lost_host.sh`, `dead_connection_fails_late.sh`,
`longest_outage_ends_ranks.sh`, `BehindUnreadOutputEndsNothingThoughNoProbeGetsThrough`.

**Wrong guesses.** Going by probes alone behind a full pipe. A host whose tickets have run out takes
no login, and a pager would then have ended a healthy job.

A deadline of 36 s was built too. It kept all ranks through 29.5 s in 20 of 20 runs, but broke the
promise that a lost host's ranks fail in 30 s. Both cannot be had: at 30 s, an outage that is just
ending still looks like a loss. So the deadline stays, and the manual states the outage that is safe.

**Cost.** One login to a host every 4 s, while its pulses wait behind unread output.
Three outages can still end a rank, if the later two are too short for a
probe to see and each swallows one of TCP's retries.
