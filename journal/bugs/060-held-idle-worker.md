# A callback waited behind an idle worker that was held

**Found.** By a model-made stress test that held one sleeping worker of a cooperating pool in a
signal handler.

**Cause.** The pool woke that worker and counted on it. Nothing noticed that it never came.

**Fix.** The node counts the wake-ups that no sleeper has answered. While there is one, each tick
pushes an empty job, and the queue wakes another worker for it.

**Test.** `IdleWait.AWorkerThatIsStoppedInItsSleepHoldsUpNoCallback` failed on the released library.

**Cost.** None. The callback still waits for a tick.
