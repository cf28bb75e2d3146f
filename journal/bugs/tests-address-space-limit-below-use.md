# A test of exhausted memory failed by chance, in three ways

**Found.** By model-made repeats of the timed tests, and then by CI.
`AddressSpace.ThatEarlyArrivalsUseUpEndsTheirSessionAndNamesTheCause` set its address space in use as its limit, and expected
200,000 early records of 4 KiB to run into it.

**Cause.** glibc maps an arena of 64 MiB for each thread, so that limit said little about what could still be allocated.

| How it failed | Why |
|---|---|
| Nothing happened for 60 s, which failed CI | Memory never ran out. A snapshot showed 145 to 156 MB of early bytes, which is 640 for each of the 200,000 messages and only about 5,000 payloads. The rest had only been announced, and fitted into the arena |
| An abort after 7 s, as [the manual](../../docs/reference/threading.md#running-out-of-memory) says | A starting thread mapped its arena while the limit was set. The use was 64 MiB over the limit, so the reserve of 16 MiB made no room |
| An abort at once | In the one run that printed it, threads that were still starting had no arena and could allocate nothing |

**Wrong guesses.** That one turn's arrivals had used up the reserve. That the shortage came before the receive was known. That
a transient mapping left hundreds of MiB of room: in 3,000 runs it was at most 128 MiB.

**First fix, which was not enough.** Setting the limit again until the use had not grown. 6 of 1,200 runs on crowded cores
still failed, in all three ways.

**Fix.** The tests use one arena, and this one allows 12 MiB, where a thread had 64 MiB before. It checks the same. The library
is unchanged.
