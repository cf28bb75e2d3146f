# The manual's peer-event handler used its node after its end

**Found.** By a model-made test of the adapters. A peer was restarted while the only worker was in
its last task, and `main` returned. The healthy rank died of SIGSEGV.

**Cause.** The queue outlives the node, and ran the waiting `ready` event after `~Node`. The handler
has to capture the node, since only that has `readmit`.

**Fix.** The node's destructor waits for a handler that runs on another thread, and no handler
starts after it. That holds for C too. The recipe is unchanged.

**Test.** `PeerEventHandler.OfTheManualIsNotCalledAfterItsNodeHasGone` crashed on the released
library, and `ThatIsRunningHoldsUpTheEndOfItsNode` failed.

**Wrong guesses.** A handle that is safe to capture would mend the recipe, but not the programs that
have copied it. Dropping the queued events alone leaves a handler that is running.

The first fix waited without a limit. A model-made test of it showed a process that never ended,
when a callback and the handler both gave up through one `call_once` around `exit`. The wait now
ends after 5 s. `ThatWaitsForTheEndOfItsNodeDoesNotPreventIt` failed before that. The same test
showed that a handler which destroyed the node waited for no other. It now waits for those on other
threads (`ThatDestroysItsNodeWaitsForTheOthers`).

**Cost.** Events that are still queued when the node is destroyed are not delivered. `close` drops
none, and still waits for no callback. A handler that runs for over 5 s must not use its node then.
