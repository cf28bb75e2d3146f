# A plain post overtook a StarPU transfer whose handle was busy

**Found.** By a model-made test of the adapters. Two blocks on one tag swapped, and all four
operations succeeded. A subscription could take such a receive's message too.

**Cause.** The adapter posted a transfer only when it had the handle, and kept the order in a table
of its own, which plain posts never saw.

**Fix.** The adapter posts at once, with `buffer_follows`, and supplies the buffer later. The table
is gone. A send without a buffer stops its tag's queue. A receive without one matches as usual, and
keeps its message as an offer does, within the early budget. If that is full the sender is refused,
and is asked again when the receive gets its buffer or leaves its queue.

**Test.** `StarPu.PlainPostsStayBehindTransfersWhoseHandlesAreBusy` swaps its blocks on the old
adapter. `LateBuffer.*` covers failures, bad buffers and a full budget.

**Wrong guesses.** These were thought through and not built. Holding later posts in a queue before the
matcher needs its own cancelling, revoking, closing and failing. Refusing a post that would overtake
makes a program's success depend on how fast its tasks run. The first version asked again only for
receives, so a model-made test found a subscription that never got a refused message.

**Cost.** Two public names. While a send awaits its buffer, no posting thread writes to that peer
itself. A transfer counts among the pending operations from its submission. Not timed.
