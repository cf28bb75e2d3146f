# A dropped `Pending` still hid three kinds of failure

**Found.** By a model-made test of programs that follow the manual. A drain succeeded after a
dropped `send_copy` or allreduce had failed, and after a dropped send was cancelled along with an
earlier one.

**Cause.** A `Pending` told the engine of its drop by the operation's id and node, which it knew
only for `async_send` and `async_receive`. And every `cancelled` was excused.

**Fix.** The direction is reversed. Wherever something fails, Landfall recognises a `Pending`'s
callback and hands it the failure at once, with no worker. Of the failure and the drop, the second
leaves it to a drain. The ids, the origins and the holds are gone. Only an operation that a `cancel`
names is excused.

**Test.** tests/faults/programs/{dropped_send_*,drain_misses_*}.sh,
`UnheardFailure.IsThatOfADroppedPendingThatIsCancelledWithAnEarlierOne` and
`UnheardFailure.OfADropped*`.

**Wrong guesses.** A flag that `cancel` sets is not enough. A program that cancels all its sends,
oldest first, names the later ones only after they have ended. So such a failure can be withdrawn
until it is reported.

**Cost.** None for an operation that succeeds. If the program wraps a `Pending`'s callback in its
own and does not return the operation's id, a drain gets the failure only once that has run.
