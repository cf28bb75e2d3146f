# Runs with the same id, or none, were taken for one job

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** A second job by hand evicted the first one's ranks. A leftover of an earlier run woke and
evicted the new run. A fence that was meant for a job which had just ended made the next job's only rank
`replaced`. Under `run --hosts --restart`, ranks that all failed came back as generation 0.

**Cause.** Nothing told one run from the next, and any process that claimed a rank got it.

**Fix.** Rank 0 draws a `run` when the ranks gather. It is in every Member, the handshake hangs up on another,
and a joiner applies only the fences of the run that it ends up in. A newcomer first calls the rank's holder,
and gives up if that answers as running, unless it has `LANDFALL_EVICT=1`. The launcher marks a remote restart
with `LANDFALL_RESTARTED=1`, and ranks that all have it start no new run. For programs that follow each other, see
078-next-program-joined-the-last.md.

**Test.** `Jobs.ASecondOne*`, `Runs.ALeftoverOfAnEarlierOneIsAStranger`,
`Runs.AFenceThatWasMeantForAnEarlierOneChangesNothing` and `Runs.RanksThatHaveAllRestartedDoNotStartANewOne`.
They were seen to fail on the released code.

**Wrong guesses.** Signing with the run. A process that is still joining could then not answer `joining` to
the ranks that have the roster, so the run travels in the clear.

**Cost.** Replacing a process that still answers needs `LANDFALL_EVICT=1`. Without it, replacing a stopped or
unreachable one takes 3 s longer. For ranks that all fail before they have joined, see
new-restarts-could-not-start-the-job.md. The run takes the six spare bytes of a Member.

**What the first fix broke.** A model-made review on real processes found that a replacement published its
address only at the end of its `join`. Meanwhile the next one found a stale folder, and after a pause it hid
its own successor. It now publishes when a running rank first accepts it. `WaitingReplacement.*` show both.
