# `finish` deleted the checkpoint before the result had reached the launcher

**Found.** By a model-made test of the agents, and by one with random faults. The link to the agent
of the rank that printed the result died just before the end. The job gave 255, with no result and
an empty folder.

**Cause.** Only the final commit waited for the output. With a folder, the deletion follows an
earlier commit.

**Fix.** Both commits pass the gate of [the design](../output-outlives-the-checkpoint.md).

**Test.** output/finish_waits_for_the_result.sh.

**Cost.** None.
