# Aborts that waited for the keeper did not hold

**Found** by [a model-made test](../finds/copies.md) of the fix for forgotten aborts: its finds 7 to 9, and a lead.

**Cause.** Such an abort needed a sure keeper, which a late one without views never is. It kept no stage from being
founded. `landfall abort` called no rank unless it had its entry. And a damaged `abort-0` stopped the keeper.

**Fix.** It is entered whenever any other writer's entry would be, and keeps all of those out. The command calls the
ranks in any case. A damaged file is skipped.

**Test.** `late_keeper_never_enters_abort.sh`, `next_stage_joins_after_abort.sh`,
`abort_command_fails_on_a_full_folder.sh`, `LogInAFolder.KeepsAbortsPastADamagedOne`.

**Cost.** If no rank is left to make the keeper sure, the next stage fails only at `join_timeout`.
