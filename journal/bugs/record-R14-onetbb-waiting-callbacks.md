# A oneTBB callback that waited for a later one hung

**Found.** By a model-made reading of the project's history.

**Cause.** A runner was a prioritised task, inside which oneTBB takes no other.

**Fix.** The runner is an ordinary task that follows a prioritised one. A callback starts inside another once
the kernel shows that all threads wait.

**Test.** Five tests of 0.3 are back, in `OneTbbStalls`. Four are not. Two had a callback run loops until a
later one stopped it. Such a callback looks like any long one, and interrupting those gives [wrong
sums](clients-02-onetbb-callbacks-nest.md). Two cancelled a callback's own context, which needs oneTBB's
private layout, and is still refused with a message.

**Wrong guesses.** My first fix interrupted any callback after a second, and passed the two tests of loops. I
gave it up for the reason above.

**Cost.** A pause of about a second when all threads begin to wait.

**Undone.** This is open again. Two model-made tests in a row found callbacks that were only slow, yet passed
for waiting ([runtimes](../finds/runtimes.md), [endings](../finds/endings.md)). Another then ran inside them or
under their thread's index, which gave wrong sums in programs that 0.4 ran rightly. That is worse than the hang.
The attempt and its tests are in [onetbb-spare-threads.patch](../patches/onetbb-spare-threads.patch).
