# On a closed node, completions overtook each other

**Found.** By the checked random history, when a node closed under four posting threads.

**Cause.** After the control thread has ended, whichever thread posts runs everybody's posts. It
pushed their completions after releasing the lock, so another thread's next completion could get
ahead.

**Fix.** The push is under the lock.

**Test.** `OrderOnAClosedNode.HoldsForEachOfSeveralPostingThreads` failed on the released library.

**Wrong guesses.** Letting one thread push for all, outside the lock, keeps the order too. But
threads that go on posting could keep it there for good, and it might be the one that `close` waits
for.

**Cost.** Posts to a closed node wait for each other's `push`.
