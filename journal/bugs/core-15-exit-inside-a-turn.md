# `exit(0)` inside a queue's `push` looked like a crash

**Found.** By a model-made review of the fix of core-03.

**Cause.** The exiting thread was the one that had the engine, so nobody wrote its confirmations or
its farewell. A callback that runs `at_once` did the same.

**Fix.** That thread abandons its turn, as for a slow page, and takes new ones until the node has
closed. It does not if completions are still to be queued while it is inside `push`: it could
neither enter the queue again nor confirm them. Its peers then lose it, as before.

**Test.** `ExitInsideATurn.ClosesTheNodeToo`.

**Cost.** Such an exit takes as long as `close`.
