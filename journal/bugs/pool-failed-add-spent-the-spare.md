# A failed `landfall add` spent the job's spare

**Found.** By a model-made test of a changing pool.

**Showed.** The command named a host that was down, and gave 1. The job had grown onto its only spare
all the same, and the next loss ended it.

**Cause.** The wanted number of ranks rose when the request came. A failure also turned a lost host,
which would have returned by itself, into one that waits for the user.

**Fix.** The job grows by a host when that is ready. A request only marks the host, and a failure
takes the mark off. A command now hears its answer once the ledger has the change, so an agent that
enlists cannot be given a place that the next supervisor lacks. That last race was only read.

**Test.** `pool/failed_add_keeps_the_spare`.

**Cost.** Each answer takes one more turn of the supervisor's loop.
