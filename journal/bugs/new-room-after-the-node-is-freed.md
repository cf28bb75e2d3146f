# `on_room` crashed once the node had been freed

**Found by** a model-made test of the C interface.

**How it showed.** A C scheduler with its own queue filled the copy budget, asked for `on_room`, freed its node
and then ran the jobs that it held, as the documents allow. One of them crashed.

**Cause.** The fix of [150](150-collective-crashes.md) gave each node its own copy of the push function. The copy
budget outlives the node in the jobs of `send_copy`, and held only a reference to that copy.

**Fix.** The budget shares ownership of the queue. Nothing else that outlives a node refers to it.

**Test.** `CLifetimes.ACopysJobStillReportsRoomAfterItsNodeIsFreed` is a use after free without the fix.

**Cost.** None.
