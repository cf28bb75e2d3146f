# Under an `OrderedQueue`, a callback's OpenMP task never got a later callback

**Found.** By a model-made test of [the runtimes](../finds/runtimes.md).

**Cause.** The callback kept its turn while it waited in its task group.

**Fix.** Once it has returned and waited for half a millisecond, the turn is passed on. It takes the turn back
before its captures are destroyed.

**Test.** `runtimes/openmp_ordered_task_hangs`,
`OpenMpTeam.OrderedCallbacksRunAloneAndInOrderWhileTheirTasksWaitForLaterOnes`.

**Wrong guesses.** Neither of these was built. Passing the turn at once would destroy the captures of any
callback after later ones had run. Putting off the destruction needs the closure on the heap, and still a task
group.

**Cost.** An uncontended semaphore for each ordered callback. If one job runs several callbacks and the first
leaves tasks, later jobs may pass the others.
