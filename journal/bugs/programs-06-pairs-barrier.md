# A full early budget hung a pair's barrier

**Found.** By a model-made test of programs that follow the manual.

**Cause.** Any barrier was taken to wait for the whole job.

**Fix.** It waits for its members, and for the peers of its transfers.

**Test.** `programs/full_budget_in_a_pairs_barrier`.

**Cost.** None.
