# A copy of the folder from before the first view split the job

**Found** by a model-made test of the keeper's new rules.

**Cause.** A keeper took a log with no view for that of a job without views, after a wait in which
it might have been cut off.

**Fix.** It first calls every holder, and the wait begins once each has answered or refused.

**Test.** `Keepers.TrustALogWithoutViewsOnlyOnceEveryRankCouldHaveObjected`.

**Cost.** In a job without views whose keeper was restarted, the first replacement waits 4 s, and a
silent rank needs `landfall retire --dead`.
