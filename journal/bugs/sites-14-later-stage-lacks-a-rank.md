# A stage without views lacked a rank, and the status was 0

**Found.** By a model-made test of the operator's work. It was a lead from reading.

**Cause.** A rank that was left out was excused for good by the stage that lost it. A later stage without
views does only the work of the ranks that run.

**Fix.** Such a stage makes the failure count again.

**Test.** sites/later_stage_lacks_a_rank.sh, and rows of JobStatus.IsZeroOnlyIfEveryFailureWasMadeUpFor.

**Cost.** Such a job fails even if that stage did not need the rank. One call of `next_view` there tells the
launcher so.
