# An OpenMP transfer that was never started read as delivered

**Found.** By two model-made tests that cancelled a task group on libgomp, and then asked the
transfers of the sends that had been dropped.

**Cause.** A default `Completion` is a success, and the transfer could not tell unused from over.

**Fix.** `completion()` is an error until the operation that was last given `callback()` has ended.
That call also forgets an earlier operation whose task was cancelled, which would have released the
next task early.

**Test.** `OpenMp.ATransferWhoseOperationHasNotEndedShowsNoEarlierSuccess` failed on the released
adapter.

**Cost.** None.

**Left.** If a reused transfer's task is cancelled before anything calls `callback()`, nothing
touches the transfer, and it still shows the operation before.
