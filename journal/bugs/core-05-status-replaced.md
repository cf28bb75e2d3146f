# `exit(3)` ended with 79 if the node was static

**Found.** By a model-made test of the messaging core.

**Cause.** The node's destructor ran before the handler that learns the status, and ended the
process.

**Fix.** A node that ends with an unheard failure looks for `exit` on its own stack. If it is there,
the last handler chooses the status.

**Test.** `UnheardFailureDeathTest.InANodeThatExitDestroysLeavesAnErrorItsOwnStatus`.

**Wrong guesses.** No handler can be registered late enough, since a static node's destructor is
registered after `join` returns. Always deferring would let a program go on to write results, or end
with `_exit(0)`.

**Cost.** None for a healthy message.
