# R63: a record waited for a thread's start for each slow buffer

**Found.** `SlowRecords.ManyShortFaultsInARow` failed now and then under ThreadSanitizer, with a round of 2.0 s where 1.5 is allowed.
Of 16 copies on three cores, all failed, always in the first round, which took up to 3 s.

**Cause.** Each slow buffer uses up a thread, and threads start one after another. Traces showed 10 to 25 ms for each start on those cores. A healthy record waited for
the starts of all the slow ones ahead of it, in two places. The copiers took the oldest copy first. And at a receiver, most of the 200 slow records were pulled,
as was the healthy one of 20 KiB, so its stream stood still until each mover had been replaced.

**Fix.** The copiers take from both ends of their queue in turn. Once eight page checks are held, a mover touches only resident pages, and leaves the others to threads that serve no stream.
It does not ask sooner, since `mincore` waits for a fault that holds the address space.

A copy in the middle of a run of slow ones still waits for those starts. So does a pull there whose own pages are not resident.

**Test.** `SlowRecords.MakeNoOtherWaitForAThreadForEach` delays each start by 50 ms. Its record took 11.6 s at a sender and 10.2 s at a receiver before, and the whole tests now take 0.5 and 1.2 s.
`Copiers.NeedFewThreadsToReachACopyBeforeOrAfterARunOfSlowOnes` fails on the old code too. The first test is unchanged, and passes in 16 copies on three cores.

**Wrong guesses.** The first trace showed only the copiers. With them fixed, the receiver's form still failed in 16 copies of 16.

**Cost.** With fewer than eight buffers held, a comparison for each checked chunk, which was not timed. With more, a pulled message whose pages are not resident has some chunks sent twice.
