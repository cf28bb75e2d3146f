# A thread that waited in a node with a priority ran no callbacks

**Found.** By a model-made test of the adapters: [find 10](../finds/adapters.md).

**Cause.** oneTBB takes neither a prioritised nor an enqueued task there.

**Fix.** Spare threads run the callbacks once the kernel shows that all threads wait.

**Test.** `OneTbbStalls.CallbacksRunWhileEveryThreadWaitsInsideANodeWithAPriority`.

**Wrong guesses.** A timer alone would run callbacks beside an arena that is merely busy. One look at each
thread took a sleeping loop for a wait, so three must agree.

**Cost.** A pause of about a second. A thread that computes elsewhere in the process puts the rescue off.

**Undone.** This is open again. Two model-made tests in a row found callbacks that were only slow, yet passed
for waiting ([runtimes](../finds/runtimes.md), [endings](../finds/endings.md)). Another then ran inside them or
under their thread's index, which gave wrong sums in programs that 0.4 ran rightly. That is worse than the hang.
The attempt and its tests are in [onetbb-spare-threads.patch](../patches/onetbb-spare-threads.patch).
