# `finish` waited for an answer from an agent that had gone

**Found.** By a model-made test of the rule for output, from reading. It came with that rule.

**Cause.** The gate asked each host once. The question was lost with a spare's agent, and the next
one there was awaited without being asked.

**Fix.** The loss of an agent makes the gate forget that it has asked.

**Test.** output/new_agent_holds_up_no_finish.sh.

**Cost.** None.
