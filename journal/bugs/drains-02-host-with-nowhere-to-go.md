# A host with SIGTERM left at a save that was only in memory, and the job then failed

**Found** by a model-made reading of `launch::Pool`, and then reproduced in three ways, in jobs with both levels.

| The rank had nowhere to go, since | Last save | The next run restored |
|---|---|---|
| Under `--restart`, its host never returned | 240 | 10 |
| The only spare took no logins | 15 | 10 |
| A drain had taken the only spare | 18 | 10 |

**Cause.** The ranks guessed from the number of leavers whether the job might end, and only the supervisor knows that. To reach
the folder it had to predict the job's failure, and then plan half of the ranks to leave. It predicted from a count of spares
and restarts, which says nothing of whether they work.

**Fix.** The supervisor says what it knows, and predicts nothing: a leaver is `vital` unless its successor is up or the job may
shrink. Every save waits for the folder until that rank is filled or given up, which also covers the work that a job does while
it tries a host. A commit says whether it skipped the folder, so the keeper catches a rank that became vital during the save.

**Not chosen.** Sending every departure's save to the folder needs no state, but adds the folder's time to every drain's stall.

**Tests.** `pool/host_with_notice_never_returns`, `pool/notice_finds_a_useless_spare` and `pool/notice_finds_the_spare_taken`
fail without the fix. `DrainWithBothLevels.*` show when the wait begins and ends.
