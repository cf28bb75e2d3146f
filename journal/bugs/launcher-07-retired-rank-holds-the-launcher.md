# The launcher waited for a retired rank

**Found.** By a model-made test of the operator's tools. A model-made review found it too (public
7).

**Cause.** Retirements were looked for only with an option for recovery.

**Fix.** A retired rank has failed, whatever the options.

**Test.** `JobEnd.ARetiredRankHasFailedWithoutAnyOptionToo`.

**Cost.** `landfall retire` ends a job that `landfall run` has no option to recover.
