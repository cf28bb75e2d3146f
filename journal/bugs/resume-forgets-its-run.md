# A resume started from step 0, or took back a folder that it had lost

**Found** by a model-made test of saved data.

**How it showed.** Under `--restart`, a mount lapsed for 3 s. The ranks rightly failed with `bad_checkpoint`, the launcher resumed
them, and `restore` gave `fresh` after a confirmed step 50, with status 0. In a second form, a run that another had shut out of the
folder was resumed and shut out the other. The two took turns until one had no restart left.

**Cause.** A resume is a new stage, with a new run number and no commit. It knew one bit of the stage before: that there had been a
commit.

**Fix.** A resume is the same run: see [the design](../a-resume-is-the-same-run.md). Trying that rule showed three more forms. A run
that had only restored forgot that checkpoint. One that was refused at its first save had no commit to remember that by. And the log
knew nothing of a save `to_folder` until the next save.

**Cost.** A job with a folder makes one more commit in its life, and one more for each save that waits for the folder beside memory. A
resume on an emptied folder fails.

**Test.** `checkpoints/resume_starts_afresh` and `checkpoints/resume_takes_the_folder_back` fail on 0.6.
`TwoLevels.TheLogKnowsOfTheLastSaveThatWasConfirmedInTheFolder` has the last form, and `checkpoints/resume_knows_its_own_save` guards
the other side.
