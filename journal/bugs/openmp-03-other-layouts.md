# The adapter trusted parts of libgomp's layout that it had not checked

**Found** by a model's review. No real libgomp showed it. A preloaded stand-in with other layouts crashed the process in 2 cases of 3.

**Cause.** The check followed an event and a group's ring before it knew them to be addresses, and left out the word for reductions.

**Fix.** The event must lie in libgomp's own stack frame, the ring's links inside the two tasks that were just made, and the word must
be set only inside a reduction. Otherwise the adapter uses plain task groups, or takes no group over.

**Test.** `teams/other_libgomp_crashes`. The check passes on libgomp 11.4, 12.2, 13.4, 14.4, 15.3 and 16.2, each at `-O0`, `-O2`, `-Os`,
`-O3 -flto` and under the address sanitizer. On libomp it declines. With libgomp 10 the loader refuses the program.

**Not done.** [A patch](../patches/openmp-dispatcher-steps-aside.patch) needs no write to libgomp's state, but
[hangs another program](openmp-04-hangs-that-trade.md).

**Cost.** None after the first job.
