# `finish` succeeded while its folder was not mounted

**Found by** a model-made reading of the steps of `finish`.

**How it showed.** The mount lapsed after the call's first look at the folder, or before the call was repeated.
It succeeded, and the next job resumed from the checkpoint that was left.

**Cause.** The removal accepts an empty folder, since an earlier try may have emptied it. It took a missing
folder for an empty one.

**Fix.** A missing folder gives `try_again` there too. Landfall never removes the folder itself.

**Tests.** `saves/finish_succeeds_without_its_mount` failed before.
`Refusal.AFinishThatIsRepeatedTakesNoMissingFolderForAnEmptyOne` has the repeated call.

**Considered and left.** A rank that is killed while `finish` removes files makes the next view's `restore` give
`finished`, and the job's status is 0 if the program then exits with 0. A program that writes its results after
`finish` has then lost them. Failing such a job would also fail every program that follows the manual, and a
revoked view has the same effect with no rank lost. Unlike a rank that is lost after the final commit, the
program is told, and decides its status.
