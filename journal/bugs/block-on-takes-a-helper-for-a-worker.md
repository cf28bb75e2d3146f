# `block_on` took a thread that had once helped for a worker

**How it showed.** Under an `OrderedQueue` over a oneTBB arena, `main` posted a receive, ran a
`parallel_for`, waited for a drain with `block_on`, and read what the receive's callback writes. In a
model-made trial it read the old value in 4 rounds of 300, with status 0. With 0.5 it never did.

**Cause.** A worker's wait must not take its turn, and the thread that had run the last callback counted
as a worker. But `main` runs callbacks inside its loop, and has left by the time that it waits. A
program's own queue had the same rule.

**Fix.** A thread counts only while it is inside a callback, or if the queue says so. The cost is a hang
if every worker of a queue that does not say so waits in a plain task, which is a known issue.

**Test.** `BlockOn.WaitsForEarlierCallbacksOnAThreadThatHasHelpedToRunSome`.

**Rejected.** A `task_scheduler_observer` that told `ArenaQueue` its workers ended that hang under oneTBB.
But the leak checker reported the observer's proxy after an `exit` from a callback, and every arena
would have had one. Watching only the ends of a batch misses a helper that leaves in the middle of one.
