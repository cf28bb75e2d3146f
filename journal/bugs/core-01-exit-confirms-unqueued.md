# Sends succeeded although the receiver was in `exit`

**Found.** By a model-made test of the messaging core. 1,000 sends succeeded while their receiver
flushed a pipe in `exit(0)`, and none was queued there.

**Cause.** The last exit handler stopped the queueing of completions, but closed the node only if a
send was pending. The engine went on confirming. With another status it did nothing at all, so
movers also went on reading buffers that static destructors had freed, and a peer received those
bytes as a success.

**Fix.** `Sessions::begin_exit` runs for every status. In one step it takes back every borrowed send
buffer, queues what has completed, and fails all receives. A send that has left can still be
confirmed, but is never read again.

**Test.** `ExitWithStatus.*` in tests/cluster.

**Wrong guesses.** Marking the buffers as bad would have given the peer `invalid_argument`, which a
recovery loop takes for a bug of its own. A record that has been written is not safe either: a
refusal or a reset has it read again.

**Cost.** None for a healthy message. An exit with an error waits for one turn of the engine, for a
second at most.
