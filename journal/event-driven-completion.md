# How event-driven completion replaces test-polling

Commit `d575b9c` is the first that does the main job from start to finish: `landfall replay` of a
generated graph on several ranks, with the digest of one. Later speed is measured against it.

## The problem

The runtime that Landfall is for keeps 50,000 requests in an array and calls `MPI_Testsome` on it.
Each call costs time in proportion to the array, so a transfer is noticed milliseconds late and the
loop burns whole cores. The work is in the wrong place: the arrival of bytes already says which
operation they finish.

## What replaces it

Bytes wake the control thread out of `epoll_wait`. One hash lookup finds the receive. The operation
object is itself a `Job`, so completing it is a pointer push, and one `ReadyQueue::push` a turn hands
over all that completed. Nothing is ever scanned, and nothing is allocated on that path. The same
object rode the other way, through the mailbox, when it was posted.

## Who may touch the protocol

A quiet record should cost two wake-ups: the receiving control thread, then a worker. So the posting
thread has to write to the socket itself. Three ways were weighed.

| Way | Verdict |
|---|---|
| Always hand over to the control thread | A third wake-up, 25 to 40 us on a virtual machine. Measured in `trade-offs.md` |
| One lock round the engine, taken by whoever posts (flat combining) | Not built. Workers run in `SCHED_IDLE`, with weight 3 against 1,024. One that loses its core inside the lock can stay away for seconds, and heartbeats stop. Priority inheritance does not help outside the real-time classes |
| Lend the idle connection, and nothing else | Chosen: `ExpressLane` |

The first sketch of the lane had the writer claim it and then post its operation. A confirmation
could then arrive for an operation that the engine had not seen. Making the claim *be* the
operation's pointer closed that gap, and copying the frame before the claim means that the writer
never touches the operation again. A writer that starves holds up one connection only, and the
ordinary repair replaces it.

The lane first took one record for each lending. On graphs the second record to a peer then went
through the mailbox, so it now stays open, and a record within 3 us of the last is taken for a burst.

## Posting a receive wakes nobody

While no early arrival is held, a new receive can only wait, so it is left in the mailbox for the
next turn. The engine runs the mailbox after each read and before it parses, which keeps "posted
before the message came" true. After 32 such posts the loop is woken anyway, or the next record would
wait behind them all.

## Level-triggered epoll

Edge triggering needs a ready list of its own for fairness, and has the hidden-FIN trap. Level
triggering gives one read for each socket a turn, for nothing. Only the eventfd and the timerfd are
edge-triggered, so that they never need reading.
