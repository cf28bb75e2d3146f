# A chain of `AtOnce` callbacks overflowed the stack in `close`

**Found** by a model-made test of the message core. Each callback posted the next send, even after a failure. `lf-control` died of `SIGSEGV`
with 75,000 frames.

**Cause.** On a closed node a post runs inside its call, and so does an `AtOnce` callback.

**Fix.** From the ninth level on, such a post only joins the mailbox, and the call above it loops. The first levels stay as they were, since a
callback on a queue that runs it inside `push` may wait for a post of its own.

**Test.** `AtOnceChain.OnAClosedNodeRunsToItsEndOnASmallStack` crashed before.
