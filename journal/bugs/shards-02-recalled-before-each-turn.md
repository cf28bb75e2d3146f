# A shard that waited for a core never got a turn

**Found by** `DenseStart.OnTwoCoresLosesNobody` with three shards forced: healthy peers were lost, with "handshakes get
through, but data does not".

**Cause.** Only a shard read its sockets, and the node wins it whenever it asks. In a rush of dials the node took turn
after turn, so a shard that had waited for a core found itself recalled each time that it got one. An engine that had split
by itself would have merged after a while. The first guess, too many wake-ups, was wrong.

**Fix.** In each of its turns, the node reads for a shard that has had none for 10 ms. `DenseStart` then passed with
shards forced, in one run.

**Test.** `QuietShards.ThatGetNoCoreLeaveTheirSocketsToTheNode` holds the shards' threads, and passes messages.
