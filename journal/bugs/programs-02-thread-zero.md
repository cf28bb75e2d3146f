# One callback on thread 0 shut out the OpenMP team

**Found.** By a model-made test of programs that follow the manual.

**Cause.** No other thread made runners, and its `block_on` counted as that of all workers.

**Fix.** Meanwhile one runner stays as its deputy. Its wait counts as one.

**Test.** `programs/openmp_thread_zero_loses_subtotals`, `openmp_thread_zero_starves_workers`,
`openmp_future_on_thread_zero_hangs`.

**Cost.** The deputy runs no tasks. With libgomp's queue full and no runner alive, callbacks wait for room, as
in 0.4.
