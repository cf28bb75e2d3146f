# A host that could not run a supervisor won every election

**Found** by a model-made test of the agents, and of a user's campaign. The host that was next in line had a full `TMPDIR`, and the
supervisor's was lost. The job had 145 supervisors in a minute, and neither worked nor ended. The same was known for a supervisor
that crashes everywhere.

**Cause.** The supervisor wrote its secret to a file for its own keeper, and died of that. The order of candidates had no memory,
and each welcome reset the agents' patience.

**Fix.** The keeper gets the secret in memory. An agent whose supervisor has ended stands last, until some supervisor has served. It
waits longer than an orphan that had no sign of the end, and longer for each end, so that such agents take turns. A handover counts
as an end: otherwise a host that is going would beat a failed one again and again. If none has served for 24 s, a winner ends the
job. Only a winner may, since an agent that is cut off would write a status for a job that runs.

Nobody defers to an agent that has no ledger either. The simulator showed that a rebooted first host, which answers but cannot stand,
let the failed one win three times.

**Cost.** Each such host delays a takeover by up to 3 s. A fault that stops supervisors on all hosts ends the job after 24 s,
although it might pass.

**Test.** `launcher/failed_supervisor_stands_last`, `launcher/every_supervisor_fails` and
`Elections.PassOverHostsOnWhichNoSupervisorStarts`.
