# One lost host under `--fan-out` took both copies of a checkpoint

**Found.** By a model-made test of open leads. Ranks on healthy hosts ended with the connection from
their parent.

**Cause.** A host is reached through its parent for as long as the job runs.

**Fix.** A job that recovers gets no tree. One that does not recover ends with any lost host anyway.

**Test.** `HostAgents.FormNoTreeInAJobThatIsToOutliveAHost`.

**Wrong guesses.** Counting a subtree as one host for the copies would save the checkpoint, but one
lost host would still take up to half of the ranks, and so all restarts and spares. Ranks that
outlive their connection would need agents that can be reached again, which is a new mechanism.
Neither was built.

**Cost.** The launcher's host of such a job holds an ssh process for each host.
