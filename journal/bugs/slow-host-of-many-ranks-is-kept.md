# A slow host was kept if few of its ranks were busy

**Found** by a model-made trial with the default times. One host ran at a third of its speed, and a spare was free. `top` named its
busy rank, which held up the whole job.

| The host's ranks | Before | Now |
|---|---|---|
| 8, of which one has tasks | Not left in 240 s | Left after 55 s |
| 16, of which 15 have 0.5% of the busy one's work | Not left in 240 s | 56 s |

**Cause.** The ranks' reports were added up. Their time was divided by the number of all ranks, so one of eight needed eight times as
long. And the host counted as nearly idle if its ranks were so on average.

**Fix.** A host's time is that of the supervisor's clock between its reports, and it is busy if any rank is. While its busy rank is in
a long task, the reports of nearly idle ranks that lag too take nothing off its score.

**Tests.** `SlowHostOfManyRanks.*`.
