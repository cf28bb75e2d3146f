# A login that hung stalled the job for good

**Found.** By a model-made test of the agents.

**Showed.** ssh connected to a spare, whose login then hung. The job neither worked nor ended, and
never tried its second spare.

**Cause.** A place whose command still ran had no deadline.

**Fix.** Every awaited agent has `LANDFALL_JOIN_TIMEOUT`. Only srun and a wrapper may take longer,
to bring the first.

**Test.** `agents/hung_login_has_a_deadline`.

**Cost.** A wrapper that takes minutes longer on one host than on another needs a longer timeout.
