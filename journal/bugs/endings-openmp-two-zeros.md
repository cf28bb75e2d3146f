# Two OpenMP threads had the number 0 while a task waited after `finish`

**Found.** By a model-made test of [endings](../finds/endings.md).

**Cause.** Thread 0 ran the last tasks without the turn, and the stand-in ran callbacks beside it. That came
from the fix of [adapters 5](adapters-05-openmp-wait-after-finish.md).

**Fix.** Thread 0 holds the turn in the last barrier. A member that is in `block_on` then makes runners, so
the team itself runs the callbacks. The queue's own threads step in only when all members are in `block_on`.
The guesses from /proc are deleted. So a task that outlives its callback and waits on a future after `finish`
hangs again, as in 0.4.

**Test.** `endings/openmp_two_zeros_while_a_task_waits`.

**Wrong guesses.** A task group round every job would tell thread 0 when all tasks have ended. It would hold
threads under Clang too, so it was not built.

**Cost.** A member in `block_on` wakes every 32 ms, or every millisecond while thread 0 does not dispatch.
