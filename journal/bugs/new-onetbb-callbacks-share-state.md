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

**Later.** A task group that a callback used first stayed bound to the pooled context, so a later
callback's cancel dropped its tasks. oneTBB knows a parent by its address, and does not say when the
last child is gone. So a context whose bytes a callback has changed is never reused. Its memory is
given back in blocks, which stay readable. `ACallbacksCancelReachesNoGroupThatAnEarlierOneUsedFirst`
failed before that. Constructing the context again in place helps only until the later callback
starts a group too. In the arena's default context groups are not bound, but a cancel there aborts
the program's enqueued tasks.

**Cost.** 128 bytes of address space, for good, for each callback that starts a group or an
algorithm, or cancels. That matters only under `ulimit -v`.
