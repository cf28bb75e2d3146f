# The task group round a callback held its OpenMP worker

**Found.** By model-made tests of [programs](../finds/programs.md) and of [teams](../finds/teams.md) (3 to 5).

**Cause.** Under GCC each callback waited for its tasks, so that they could use its captures. Tasks that waited for later
callbacks then held two threads each, and detached ones held one.

**Fix.** No thread waits. [The closure is kept](../closures-without-a-wait.md) until its tasks have ended.

**Test.** `programs/openmp_detached_tasks_hang`, `programs/openmp_wait_stalls_a_second`, `teams/held_threads_*` and
`OpenMp.TasksThatAwaitLaterCallbacksHoldNoThreadAndKeepTheirClosures`.

**Wrong guesses.** Held threads were first counted as waiting, so that the queue's own thread stepped in. That lost
`threadprivate` sums.

**Cost.** One allocation for each callback with captures, and a dependence on libgomp's layout, which is checked at run time.
