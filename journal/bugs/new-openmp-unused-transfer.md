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
That stays open. `Libgomp.KeepsATrueSuccessAfterACancel` has the assertion, and is expected to fail, as is
`StaticLibgomp.AllowsCancellation`.

| Attempt to keep true successes | Outcome |
|---|---|
| Take the doubt out | Built, and it mended both. It was not kept, since it brings the false success back, which is worse |
| Doubt only a transfer whose last task had the dropped one's code and dependences | Not built. It is wrong both ways: for a loop of sends without dependences, and for a reuse from other code |
| Look for the transfer's address in the dropped task's variables | Not built. libgomp is not told their size before they are copied, and `sends[tag]` holds no such address |
| Run the dropped task | Not built. It would send a block that nobody has filled |

**Plug-ins.** The refusal also hit a plug-in that hides its symbols or is loaded after the runtime, although its own calls
reach the adapter. The throttle now opens a group and looks whether the adapter saw that. For a cancel by other libraries, it
asks the runtime whenever it waits or a group ends. `adapter.plugin.cancel` aborted before. That still
missed a group which the host both opens and cancels, so on libgomp it also asks after each new task (`adapter.libgomp.host-cancels`).
