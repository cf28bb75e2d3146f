# A backup that began in the first save gives `fresh` (open)

**Found** by [a model-made test](../finds/upgrades.md) of the operator's work.

**Cause.** It has the very files of a job that was killed before it published, and that job must go on by itself.
So `restore` cannot refuse. The same holds for a backup that got only an empty draft of a later save.

**Fix.** None was built. One would take a whole first draft as the checkpoint. But the seal is written beside the
parts, so all of them would have to be read first. And the next save withdraws drafts, so a crash in it would give
`fresh` after step 1 had been restored. To publish the draft in `restore` would make a run that only reads change the
folder of a running job. Both are worse than the bug: nothing had been confirmed when the backup began.

**Test.** `backup_during_first_save_restores_fresh.sh`, which is expected to fail.
