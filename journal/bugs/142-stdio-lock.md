# Another thread's `fflush(NULL)` stopped the control thread

**Found.** By a model-made test of threads, in which a healthy rank was lost.

**Cause.** The survey for free cores opened `/proc/stat` as a stream, which takes the C library's
lock on its list of files. The check of long lists did the same with `/proc/self/maps`.

**Fix.** The survey is [gone](062-change-of-cores.md), and the map is read with plain system calls.

**Test.** `SerialBusyWorkers.AndAFlushThatWaitsHoldUpNoTile` hung on the released library.

**Cost.** None.
