# A full early budget hung a rank that waited outside StarPU

**Found.** By a model-made test of the adapters.

**Cause.** Only StarPU's waits counted as waiting, since a sleep looks like work.

**Fix.** A rank with pending transfers counts as waiting once none has moved for 8 s, and it has no task. That is a guess, so it
never ends the process at the largest budget.

**Test.** `adapters/full_budget_in_a_sleep`.

**Cost.** A pause of 8 s for each doubling. A program that computes for that long outside StarPU may use more than its budget, up
to its share of a quarter of the host's memory.
