# A few MiB of thread-local data overflowed the library's stacks

**Found.** By a model-made test that followed a public report.

**Cause.** glibc takes a program's thread-local data out of each thread's stack, and Landfall's
threads had the default size.

**Fix.** All of them, a `ThreadPool`'s too, start through `os::Thread`. It adds the size of that
data to the default, or to 2 MiB if that is more.

**Test.** `LargeThreadLocalData.LeavesRoomOnTheStacksOfProgressThreadsAndWorkers` died of SIGSEGV on
the released library.

**Cost.** None.
