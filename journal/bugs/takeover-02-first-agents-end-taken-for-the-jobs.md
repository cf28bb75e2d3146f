# The end of a detached job's first agent was taken for the job's status

**Found.** By a model-made test that killed that agent, or told it to leave, while the ranks had yet
to join. `attach` gave 137 or 1 while every rank ran on, and the job later ended with 0.

**Cause.** The shell around that agent writes its status unless the file `lasting` exists. That was
made with the first copy of the output, after the join. But another agent can take over as soon as
the ledger has voters, which is before any rank starts.

**Fix.** The agent makes the file when it gets the first voters. It removes it again if it sees the
job end before the join, so that such a job still leaves no folder.

**Test.** `faults launcher/early_takeover_leaves_no_status`.
