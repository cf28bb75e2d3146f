# A backup that began in the first save gives `fresh` (open)

**Found** by [a model-made test](../finds/upgrades.md) of the operator's work.

**Cause.** It has the very files of a job that was killed before it published, and that job must go on by itself.
So `restore` cannot refuse. The same holds for a backup that got only an empty draft of a later save.

**An attempt.** In [restore-takes-a-first-draft.patch](../patches/restore-takes-a-first-draft.patch), `restore` takes
another run's sealed first draft as the checkpoint, if every part reads whole. It writes nothing. The run's first
`save` or `finish` publishes that draft before it withdraws any, so that a crash there does not give `fresh` again.
Each test ran once:

- The bug's script passes, with step 1 restored.
- 128 of the 129 checkpoint tests pass. The other failed only since the trial had renamed its program.
- The groups saves, folders, copies and upgrades have one new failure (3 scripts skipped).
  `folders/colleagues_draft_stops_all_saves` expects `fresh`, and gets step 1 from another user's draft, which the
  sticky bit then keeps it from publishing. Taking only the user's own drafts may mend that, and was not tried.

It was not shipped. The code has three more faults, which were read and not run:

- Every member reads all parts to judge the draft, so 512 ranks would read the checkpoint 512 times.
- A killed writer may not have flushed its parts. If they are published, a power cut leaves a damaged checkpoint.
- A reader of a running job may restore a step whose save then fails and is removed.

The bug loses less: nothing had been confirmed when the backup began.

**Test.** `backup_during_first_save_restores_fresh.sh`, which is expected to fail.
