# A view began just as a verdict on one of its members fell

**Found by** CI, in which `ViewFaults.ARankThatWakesSoonAfterItsLossStaysAMember` failed once. It failed again in 4 of
2,700 runs.

**How it showed.** A rank woke as soon as one of two others had lost it. All three got the next view, and its first sum
failed. That cost a view, and no answer was wrong.

**Cause.** The ranks' verdicts on one silence are up to a tick apart, and a view takes 7 ms. The second rank reported
itself ready after 7.69 s of that silence, and lost the peer a few milliseconds later.

**Fix.** A rank is not ready while a holder has been silent for half the time that loses it. A rule of "no suspect at all"
was not tried: all ranks must be ready at once, and in a large, overloaded job some pair is suspect at most moments.

**Tests.** `ViewFaults.NoViewBeginsWithARankThatIsAboutToBeLost` fails without the fix. The first test then passed 5,000
of 5,000 runs, 350 at once on six cores.

**Cost.** A view that follows a long pause waits for the next tick, when the suspicion ends. No message does more work.
