# A shard's call could wait for the next tick

**Found by** a model-made reading of the code.

**How it showed.** All shards stood still for up to 0.1 s. With three shards forced, 200 pairs of messages for receives from any source
took 316 to 426 ms on one or two cores, and 207 to 239 ms after the fix.

**Cause.** A shard woke the node through its mailbox, which does nothing for a loop that is still awake. Between lending the shards and
falling asleep, the control thread looked only at its posts, and not at whether a shard had called.

**Fix.** A shard wakes the node's poller, which remembers that.

**Test.** `QuietShards.WakeANodeThatIsOnItsWayToSleep` holds the control thread where it wakes a shard, and takes its timer
away, so that a lost call is a hang.
