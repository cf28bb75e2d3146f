# One rank that was cut off retired all that had not asked yet

**Found** by a model-made test of the keeper ([find 3](../finds/keeper.md)).

**Cause.** A rank first reports when its program asks for a view, and until then counted as silent.

**Fix.** As for [the large job](leads-04-large-job-retires-the-healthy.md). Reporting from `join` on
would have cost every job a thread and a call a second on each rank.

**Test.** `keeper/one_rank_retires_the_rest`.

**Cost.** None in a healthy job.
