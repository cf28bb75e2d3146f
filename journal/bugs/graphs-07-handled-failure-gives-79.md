# A failure that the graph had handled gave status 79

**Found** by a model-made test of the adapters' last fixes.

**Cause.** Any copy that ended outside the graph's tasks counted as dropped, unless `ok()` was called. An indexer makes such a copy, and so does a program that stores one.

**Fix.** Temporaries of the put do not count. A `SendNode` binds a context to its graph's for each failure, and reports it only if that has seen a cancel. A plain `put_into` cannot, so a stored copy still needs `ok()` there.

**Test.** `graphs/failure_handled_behind_indexer_gives_79`, `IsHeardBehindAnIndexer` and `AFailedSendThatOutlivesItsGraphGoesToADrainOnlyAfterACancel`.

**Cost.** None for a send that succeeds.
