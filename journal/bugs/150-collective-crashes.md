# Three crashes in the collectives: a freed queue, scratch alignment and a null buffer

**Found by** a model-made test of the C interface and the collectives.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| SIGSEGV in a job that ran after `landfall_queue_free` | The step posted again, and the node pushed to the freed handle | A step posts nothing once the node has failed its guard. For one that races with that, the node keeps its own copy of the push function | `BusyWorkers.FindAllThatACollectiveNeedsQueuedOnceCloseHasReturned`, `CLifetimes.JobsThatOutliveTheirQueuesHandleCanStillPush` |
| SIGSEGV in a function on AVX vectors | The scratch space was aligned to 16 | It is aligned to the largest power of two that divides the element's size, which no type exceeds. C++ no longer refuses such types | `AFunction.GetsElementsAlignedAsTheirSizeAllows` |
| SIGSEGV on a null buffer | Nothing checked it, and null plus an offset passes the check of a send | One check for all three calls | `ANullBuffer.FailsEveryKindOfCollective` |

**Cost.** Less than one element of scratch space for each child.
