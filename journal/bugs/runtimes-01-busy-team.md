# A busy OpenMP team lost its callbacks to a thread outside it

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** Overdue callbacks went to the stand-in, which has other `threadprivate` data.

**Fix.** The dispatcher runs them.

**Test.** `tests/faults/runtimes/openmp_busy_team_loses_callbacks.sh`.

**Cost.** Not measured.
