# A connection that dies in an outage fails late

**Found.** By a model-made test of the operator's work. It was a known issue.

**Cause.** After an outage, a connection gets four times as long as that lasted, since TCP doubles its pauses.

**Fix.** None at first. Until TCP next resends, a live connection and a dead one carry the same packets, which is none,
and the launcher owns neither end's socket. Any earlier verdict would end healthy ranks after an outage of 16
s, as user-01 did. To carry the streams over to a new connection would be a new protocol.

**Attempt.** ../patches/one-resend-after-an-outage.patch waits for one resend in place of two. The dead connection's ranks
then fail after 34 s, in 2 of 2 runs. But a live connection that loses its packets until 31 s has its healthy ranks
ended at 34 to 35 s, in 2 of 2. Without the patch they still ran at 75 s, in 2 of 2. So it would end jobs to save a wait.

**Later.** [The agents](../one-agent-on-each-host.md) are that protocol. A silent connection is now replaced within seconds,
and fails no rank.

**Test.** launcher/connection_dies_in_outage.sh.

**Cost.** None.
