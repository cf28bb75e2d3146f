# A host's new agent is sent away for the last one's notice

**Found by** model-made schedules of `simulate-launcher`: 3 of 900 of `notices_to_half`.

**How it showed.** A host had SIGTERM, and left while the supervisor handed over. When it came back, its agent was welcomed and then ended with 143.

**Cause.** The next supervisor had not seen the agent go, so the drain stayed open. A drain named only the host, and released whichever agent was there.

**Fix.** A drain for a notice names the lives of the agents that had it, and ends without a release once another has come.

**Test.** `ALaunchedJob.KeepsTheNewAgentOfAHostThatHasLeft`.

**Cost.** The ledger has one more field for each such drain.
