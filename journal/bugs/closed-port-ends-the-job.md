# 29 s without the supervisor's port ended the job

**Found.** By a model-made test of the fixes to the takeover. 0.6 did not have it.

**Showed.** All hosts refused the supervisor's port for 29 s, and passed the agents' own. 19 of 32
jobs ended as if a supervisor had failed on every host.

**Cause.** Elections succeeded, but nobody could follow the winner. After 24 s, nine useless terms
were taken for as many failures.

**Fix.** The count of terms ends a job only when the present term's supervisor really fails.

**Test.** `launcher/closed_port_ends_the_job`.

**Cost.** None.
