# Open offers took more memory than they were charged

**Found.** By a model-made test of messages: 341 MiB under a budget of 256.

**Cause.** An offer was charged as an early arrival, 640 bytes, although it also has an operation
and a job.

**Fix.** It is charged 512 bytes more. An offer that has ended is freed at once, and no longer waits
for a worker.

**Test.** `Flood.OfOffersBehindABusyWorker` failed on the released library.

**Cost.** Fewer small offers fit in the budget.
