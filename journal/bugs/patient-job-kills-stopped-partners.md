# With a long timeout, the launcher still killed the stopped holders of the last copies

**Found** by a model-made test of the rule that no remedy takes a last copy. With a `peer_timeout` of 20 s, two partners were stopped for 30 s.
The launcher ended both, and `restore` gave `bad_checkpoint`.

**Cause.** The launcher kills 2.5 s after the timeout, unless the keeper misses a part. The keeper learns that only once the view is over, after
1.3 timeouts. Until then "not known" counted as "no last copy".

**Fix.** While a job with a commit has a view that no rank has reported as over, a stopped rank counts as a holder of last copies.

**Test.** `keeper/patient_job_kills_stopped_partners` failed before.
