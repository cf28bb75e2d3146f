# Agents with different arguments formed one job

**Found** by a model-made test of the known issues. One of three agents had last week's command line, with another input. The job
gave 0 and a sum that neither input gives.

**Cause.** Agents compared their hosts file and options, and ranks their build id. Nobody compared the arguments.

**Fix.** The hash in an agent's hello covers its command, or `LANDFALL_PROGRAM` if that is set. The agent that differs is refused at
once. The others wait for its host until the join timeout, so it can be put right.

**Cost.** Jobs whose commands differ on purpose must set that variable for the agents. It does not help to set it in the command.

**Test.** `launcher/agents_with_other_commands`.
