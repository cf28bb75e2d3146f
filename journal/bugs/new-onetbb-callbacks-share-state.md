# A oneTBB callback that cancelled its context or suspended itself broke the queue

**Found.** By a model-made test of the adapters. After a cancel, no callback ever ran again. After a
`suspend`, the queue's destructor crashed or left callbacks unrun.

**Cause.** All callbacks ran in one context. And the queue kept a thread-local pointer to a stack
frame across a callback, which may go on in another thread.

**Fix.** Each running callback has a context of its own, from a pool. The same records tell the
destructor whether a callback is calling it.

**Test.** `OneTbb.ACallbackThatCancelsItsContextAffectsNoOther` failed on the released adapter, and
`DestructorRunsWhatIsQueuedAfterCallbacksWereSuspended` crashed.

**Wrong guesses.** Resetting the one context afterwards would still cut short a `parallel_for` in
another callback. A context on the stack would be freed under any task group that the callback
starts.

**Cost.** One nested wait for each callback. A task group that a callback uses first stays bound to
that context, so a later callback's cancel can still reach it. Never reusing a context would take
memory without bound.
