# A kill cut a trace short, and the status was 0

**Found.** By a model-made test of the operator's work.

**Cause.** Traces were written after the final commit, when a kill is excused.

**Fix.** All ranks write theirs before `finish`. Merging checks that each is whole.

**Test.** tests/faults/operator/killed_rank_cuts_trace.sh.

**Cost.** One barrier in a run with a trace and checkpoints.
