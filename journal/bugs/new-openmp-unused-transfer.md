# An OpenMP transfer that was never started read as delivered

**Found.** By two model-made tests that cancelled a task group on libgomp, and then asked the
transfers of the sends that had been dropped.

**Cause.** A default `Completion` is a success, and the transfer could not tell unused from over.

**Fix.** `completion()` is an error until the operation that was last given `callback()` has ended.
That call also forgets an earlier operation whose task was cancelled, which would have released the
next task early.

**Test.** `OpenMp.ATransferWhoseOperationHasNotEndedShowsNoEarlierSuccess` failed on the released
adapter.

**A reused transfer.** libgomp runs a queued task that has copied its admission, cancelled or not. It
drops only a task that is created after the cancel, and then nothing touches the transfer. A program
that would have reused this transfer makes the same calls as one that would have used another, so no
exact answer is possible. An admission that is made or destroyed in a cancelled group therefore puts
in doubt every earlier success of an operation that its own task started.
`OpenMpCancellation.LeavesNoEarlierSuccessInATransferWhoseTaskWasDropped` failed before that.

**Cost.** With `OMP_CANCELLATION`, true successes read as `cancelled` after such a cancel too.

**Left.** If the admission is declared outside the group, the adapter may get no call inside it. Nor is
an operation put in doubt if one task starts it and another waits for it.
