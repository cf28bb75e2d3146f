# `block_on` passed the callbacks of a queue that keeps their order

**How it showed.** A program with a queue of its own, and one worker, posted 100 receives whose
callbacks add to a sum. It waited for a drain with `block_on`, and printed the sum. With 0.5 that was
100 on both ranks. Once `block_on` needed no worker it was 0, with status 0.

**Cause.** `block_on` took its turn only in a queue that said that it owed a callback. The default said
no.

**Fix.** A queue may owe one unless it has two workers or more. A node puts a `WatchedQueue` in front of
one that cannot tell, which wraps the jobs of each batch. So a wait still needs no worker
once the earlier callbacks have returned, nor inside a callback. Landfall's own queues all answer for
themselves, and pay nothing.

**Tests.** `BlockOn.WaitsForEarlierCallbacksWhereTheQueueKeepsTheirOrder`. The two tests of `BlockOn`
that name a plain queue show what still needs no worker.

**Rejected.** Always taking a turn in such a queue, as 0.5 did, makes each wait need a worker. An extra
job after each batch changes what the queue sees. One that queues itself again could do so after `close`.
