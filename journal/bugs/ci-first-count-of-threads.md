# The test of a failed join counted a thread that had ended

**Found** by a model-made run of `scripts/test` on a fresh machine. `OutOfMemory.AFailedJoinLeavesNoThreadOrDescriptor` never saw its first
count of threads again. It waited 10 s after each failed allocation, and so ran out of its 600 s.

**Cause.** No thread leaks. The fixture joins its node on a thread of `std::async`. `pthread_join` returns once the kernel has cleared the
thread's id, and `/proc/self/task` lists the thread a little longer. The first count then had one too many. A probe that counted again after
30 ms, eight at once on two cores, saw that in 4 of 3,200 runs. Three named the extra thread, which was the fixture's, and none saw a thread appear.

**Fix.** The test keeps the ids, and demands that no other remains. That is stricter, since a leak could hide behind a thread that had ended.
It also stops waiting after its first failure.
