# An outage of 20 s ended a job that followed the manual

**Found** by a model-made test of the operator's work.

**Cause.** The manual's recovery loop gave up on the first `no_keeper`.

**Fix.** That loop and the examples ask again, up to ten times in a row.

**Test.** `switch_outage_ends_job.sh`, whose program has the same loop.

**Wrong guesses.** `next_view` could wait 30 s for a launcher's keeper, which would mend old programs too. But it
promises its error in 9 s.

**Cost.** Programs that copied the loop must copy the change. A rank that is cut off for good exits later.
