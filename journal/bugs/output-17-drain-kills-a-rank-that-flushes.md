# A drain killed a rank that was flushing its last lines

**Found.** By a model-made test of the rule for output. With a reader that paused, lines of saved
steps were lost, and all gave 0.

**Cause.** The rank had a second to exit, but its agent did not read the pipe for lack of room.

**Fix.** The agent empties the pipes throughout that second.

**Test.** output/drain_kills_a_rank_that_flushes.sh.

**Cost.** None.
