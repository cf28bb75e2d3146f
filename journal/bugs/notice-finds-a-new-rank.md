# SIGTERM killed a rank that had just moved, and the job failed with an old folder

**Found** by a model-made campaign, in 2 of 40 random jobs with both levels. A drain had moved a rank to the only spare, which
then had SIGTERM. The job failed with step 10 in its folder, after step 27.

| Window | Cause |
|---|---|
| The new process had not made `Checkpoints` | An agent asked only its own processes whether the job can be drained |
| The old process had not exited | The supervisor found no rank on the spare, which had only a successor so far, and released it |

**Fix.** Being drainable is a fact about the job. The first agent to see the note tells the supervisor, which tells all agents,
later ones too. Agents look each second and at each move, and repeat it to a new supervisor. A host with SIGTERM is kept while it
has a successor, as a drained one already was.

**Not chosen.** If agents always asked the supervisor at SIGTERM, a program with no use for a notice would get its signal late
during an outage. Taking each restart for drainable would delay it by 25 s.

**Cost.** The fact outlives a stage. So a later stage that has views and ignores notices gets the signal after 25 s.

**Test.** `pool/notice_finds_a_new_rank`, with a job for each window.

**It came back** with the table of berths, in one run of CI. Agents then heard of a move only once the successor was adopted, which raced with the
signal in a job that was under a second old. They are asked again as a successor starts. The test's third job, which drains at its first step, failed 6 of 6
runs before that, and none of 12 afterwards.

**Also.** A supervisor that took over read its timeouts from its own host's environment, and now gets the launcher's.
`pool/detached_job_saves_for_a_missing_host` no longer sets them on each host.
