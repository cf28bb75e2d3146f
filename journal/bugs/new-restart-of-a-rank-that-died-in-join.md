# The restart of a rank that had died in `join` met the others in another stage

**Found by.** A model-made test of the rule for restarted scripts, on real processes, after one kill.

**How it showed.** A rank was killed as it waited in `join`, and the run began with its dead process. If its restart skipped that stage, it joined that stage's job with the next
stage's command. If it came so late that the others had finished the stage without it, it formed a job with their next one. Each took the other stage's messages.

**Cause.** A rank left its marks only once `join` had returned. And a restart's notes are from when it began, which was before the run did.

**Fix.** A process marks its life and command as it enters `join`, so the rule of the same command line covers a holder that never returned from it. And each gathering rank reports
which run it last joined. Rank 0 begins no run if a restart whose rank died in `join` is behind another rank by that, and names it at `join_timeout`.

**Test.** `RestartedScript.*ThatDiedInAJoinDoesNot*`. All three fail without the fix. `ThatDiedInAJoinWhichNobodyFinishedStartsThatStage` holds what must still work.

**Not taken.** Having the launcher send word of the run, which may come too late. Requiring the same last run of all ranks, which would stop a script whose join had failed
and that goes on, with no restart at all. Letting such a restart in if it has another command, since that may be a skip or just another argument.

**What the fix broke.** A model-made test found that a prompt restart was taken for late if its script had run a job of one rank in between. Runs are now compared by their size
(`ThatRanAJobOfItsOwnAndDiedInAJoinStartsThatStage`).

**What stays.** A script that tries a stage again by itself is no restart, so its late try still meets the next stage (`ThatTriesAStageAgainByItself*`). Holding it to the same rule would also stop a
script that goes on after its rank was killed in `join`, which works today. The late one also gets into a next stage of another size.
A restart of a rank that died outside `join` reports no run, or it could not gather again after [a lost roster](new-roster-died-with-its-holders.md). So if all other
ranks have just been restarted too, the late one gets in. That is listed with [the rank that sleeps through a stage](new-slept-through-a-stage.md).

**Cost.** If the others get through a stage without such a rank, the job is lost, even if its restart skips that stage.
