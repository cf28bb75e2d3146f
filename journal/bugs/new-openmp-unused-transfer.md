# An OpenMP transfer that was never started read as delivered

**Found.** By two model-made tests that cancelled a task group on libgomp, and then asked the
transfers of the sends that had been dropped.

**Cause.** A default `Completion` is a success, and the transfer could not tell unused from over.

**Fix.** `completion()` is an error until the operation that was last given `callback()` has ended.
That call also forgets an earlier operation whose task was cancelled, which would have released the
next task early.

**Test.** `OpenMp.ATransferWhoseOperationHasNotEndedShowsNoEarlierSuccess` failed on the released
adapter.

**A reused transfer.** A runtime drops a cancelled task, and then nothing touches the transfer. A program
that would have reused this transfer makes the same calls as one that would have used another, so no
exact answer is possible. The adapter now [sees each cancel](../openmp-entry-points.md) of a group or a region. A success
stands only if there has been none since its throttle was made. A throttle has a group of its own, so an
earlier cancel drops none of its tasks. If the adapter cannot see the cancels, a throttle refuses to start.

`adapter.libgomp.cancel`, `OpenMpCancellation.OfARegionLeavesNoEarlierSuccess` and
`LeavesNoEarlierSuccessInATransferWhosePostWasDropped` fail on the old adapter, the last on libomp too.

| Other way | Outcome |
|---|---|
| Let an admission look whether its group is cancelled | It was the first fix. It missed an admission outside the group, and a post with a task of its own |
| Refuse reuse where cancellation is on | Not built. If the first reuse is the one that is dropped, nothing is there to refuse |
| Refuse a post from inside a task | Not built. The first use may be posted outside |
| Refuse every throttle where cancellation is on | Sound, but it breaks programs that cancel nothing, and those that give up after a failure |

**Cost.** With `OMP_CANCELLATION`, true successes read as `cancelled` after such a cancel too, even one
that had nothing to do with transfers. A test had asserted that a receive which was posted early keeps its
success. That cannot hold, since the dropped task may have been its reuse.
