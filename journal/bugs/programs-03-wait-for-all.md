# `starpu_mpi_wait_for_all` returned before parked sends had read their memory

**Found.** By a model-made test of programs that follow the manual.

**Cause.** A send that waited for the early budget counted as resting, since the fix of [adapters
7](adapters-07-barrier-after-receive.md).

**Fix.** It holds the barrier until the budget has been raised.

**Test.** `programs/wait_for_all_leaves_sends`.

**Cost.** About a second for each doubling.
