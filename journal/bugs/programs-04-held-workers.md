# The task group round a callback holds its OpenMP worker

**Found.** By a model-made test of programs that follow the manual.

**Cause.** Under GCC a thread that waits for its group runs no other callback, and did not count as waiting.

**Fix.** Each `block_on` in another thread's task now counts one held thread too, and thread 0 steps in at
once. The hang with `detach` is open. The closure must outlive its tasks, and OpenMP tells of their end only
to a thread that waits in a group. Not waiting gives [wrong answers](clients-03-openmp-captures.md). Keeping
closures until the region ends takes unbounded memory, and hangs a program that waits for a capture's
destructor. A thread outside the team would share the number 0 with one that may be running tasks. So the
queue names the cause after 8 s.

**Test.** `programs/openmp_wait_stalls_a_second`. `programs/openmp_detached_tasks_hang` is expected to fail.

**Cost.** None measured.

**Wrong guesses.** Held threads at first counted for the queue's own thread too. A model-made test then lost
`threadprivate` sums to it, with five tasks in `block_on` on a team of eight. That program now hangs, with the
message. 0.4 ran it rightly. Letting any thread run the callback of `block_on` is [left to
try](../hangs-left-in-the-adapters.md#left-to-try).
