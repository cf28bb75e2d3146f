# A callback that cancelled its oneTBB context ended the process

**Showed** as an abort with a message, in `adapters/onetbb_callback_cancels`.

**Cause.** All callbacks shared one context, which was the parent of their loops. A cancel cut the others' loops short, so the
adapter aborted rather than go on.

**Fix.** Callbacks run under `arena.execute`. Its context is the parent of nothing, and the adapter resets it after a cancel.

**Tests.** That script, and `OneTbbCancel.ACallbackThatCancelsItsContextCutsNoOtherWorkShort`.

**Not chosen.** A context for each callback, which leaves the program's lasting groups with a freed parent. See
[small adapters](../small-adapters.md).
