# A terminal that echoed swallowed output

**Found.** By a model-made test of wrappers. With `ssh -tt` on an earlier hop, each rank's first
line was missing, and the job gave 0.

**Cause.** The launcher's own order came back, and counted as the agent's message of that number.

**Fix.** Each line names its author.

**Test.** `Echo.OfTheLaunchersOrdersSwallowsNoOutput`.

**Cost.** Eight bytes in each message of an agent's link, whose format is now 3.
