# A test of exhausted memory aborted in one run of 80

**Found.** By model-made repeats of the timed tests: `AddressSpace.ThatEarlyArrivalsUseUpEndsTheirSessionAndNamesTheCause`
failed 6 of 480 runs on crowded cores.

**Cause.** The test read its address space and then set that as its limit. In both failing runs that printed it, the use had
grown by 64 MiB in between, which is a new thread's arena. So giving up the reserve of 16 MiB made no room, and the process
aborted after 7 s, as [the manual](../../docs/threading.md#running-out-of-memory) says. A wrong guess was that one turn's
arrivals had used up the reserve.

**Fix.** The test sets its limit again until the use has not grown. It still allows no byte more than is in use, and checks
the same. The library is unchanged.
