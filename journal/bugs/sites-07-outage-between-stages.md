# An outage as a stage began ended the job

**Found.** By a model-made test of the operator's work. The launcher was cut off for 15 s.

**Cause.** `replay` waited for a keeper only after its first view.

**Fix.** It waits before the first too, unless the job has no keeper at all.

**Test.** sites/outage_between_stages_ends_job.sh.

**Cost.** A run whose keeper is behind a firewall says so after 9 s, but fails only after `join_timeout`.
