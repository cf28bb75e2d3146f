# Four stuck StarPU-MPI ranks could raise their budgets to all of a host's memory

**Found.** By a model-made review.

**Cause.** The limit was a quarter for each rank.

**Fix.** The ranks exchange their hosts' names, and share that quarter.

**Test.** `StarPuMpi.ranks_share_the_largest_budget` checks the share that is logged. No test fills it.

**Cost.** 256 more bytes from each rank in the exchange.
