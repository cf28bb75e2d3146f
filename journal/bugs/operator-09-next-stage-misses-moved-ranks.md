# The next stage missed ranks that had moved to a spare host

**Found.** By a model-made test of the operator's work. One rank had moved between two stages. Two
others had moved to one host, and then wanted the same port (operator 10).

**Cause.** A stage looks for a rank at its listed port, on its listed host and on its last one. A
process that came to a finished stage exited before it had entered the log.

**Fix.** Such a process enters the log if it has moved, and finishes at once. A rank that is not on
its listed host keeps the port of its last stage, and is looked for there too.

**Test.** `next_stage_misses_moved_rank.sh` and `moved_ranks_share_a_port.sh` in
tests/faults/operator.

**Cost.** Two entries in the log. One case is still open: a rank moves between stages, its script
skips the finished one, and other ranks must call it to gather, as they must rank 0.
