# A job of one rank got no notice

**Found.** By a model-made test of drains.

**Showed.** After SIGTERM to its agent the rank was killed at once, and 200 steps were lost.

**Cause.** A job of size 1 wrote no notes, so its agent never heard that it heeds notices.

**Fix.** Such a job writes notes too: see [the status](../the-status.md).

**Test.** `pool/job_of_one_gets_its_notice`.

**Cost.** None.
