# A restarted keeper retired up to 230 healthy ranks

**Found** by a model-made test of suspected losses ([find 4](../finds/leads.md)).

**Cause.** Idle ranks of a large job report less often than the keeper waits, and silence was enough
to retire them on one rank's word.

**Fix.** The keeper calls a silent process that a rank has lost. One that answers is judged by its
missing routes, like any other.

**Test.** `Keepers.RetireNobodyWhoAnswersThemOnTheWordOfOneRank`,
`leads/large_job_retires_the_healthy`.

**Cost.** A call every 0.4 s to each such process, only during a fault.
