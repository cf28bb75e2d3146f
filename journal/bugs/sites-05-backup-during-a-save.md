# A backup that was made during a save restored as `fresh`

**Found** by a model-made test of a site's operations.

**Cause.** `tar` got the draft, and the older checkpoint had gone by its turn. Drafts were never read.

**Fix.** With no checkpoint, `restore` reads one header in each draft. A sequence number above 1 is
damage, and the message gives the name under which a whole draft can be used. It is not used unasked,
since its writer may still be running and nobody may have confirmed it.

**Test.** `backup_during_a_save_restores_fresh.sh`, `ABackupThatHasOnlyTheDraftOfALaterSaveIsNotFresh`.

**Cost.** Whoever deletes a killed job's checkpoint to start again must delete its draft too. A backup
that got no file of either still looks like an empty folder.
