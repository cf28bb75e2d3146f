# With `Waker::network_thread`, oneTBB inherited the state of whoever pushed

**Found.** By two model-made tests of the adapters. Workers started with every signal blocked. And a
callback that was pushed inside `isolate` ran there, on the thread that held the lock which it needed.

**Cause.** oneTBB starts workers from the thread that first needs them, and gives a submitted task
the isolation of its submitter.

**Fix.** The direct wake-up is gone. The argument is still accepted.

**Test.** `OneTbb.WorkersHaveNoSignalBlocked` and
`NoCallbackRunsInsideTheIsolationOfTheThreadThatPushedIt` fail on the old adapter.

**Wrong guesses.** These were not built. An observer could restore the mask of a worker that enters
the arena, but not of one that it starts for another arena. Opening the network thread's mask for the
call would let the program's handlers run there.

**Cost.** Those who chose it pay one more wake-up. Not timed.
