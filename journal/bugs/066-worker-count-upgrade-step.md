# A queue with its own `worker_count` had no upgrade step

**Found.** By a model-made review of the changelog.

**Cause.** `ReadyQueue` gained a virtual function of that name, and a member with another return type no
longer compiles.

**Fix.** The changelog gives the step. There is no test, and no cost.
