# A second `restore` gave `bad_checkpoint` with every copy whole

**Found** by a model-made test of checkpoints.

**Cause.** `restore` repeats a failed save's commit, and gave the save's code if the keeper was still down. From
`restore`, that code lets a program start from its beginning.

**Fix.** `restore` gives `no_keeper` on all members, and the view goes on. The same holds when it completes a `finish`.

**Test.** `journals/rollback_without_keeper_looks_lost`.

**Wrong guesses.** It could restore the confirmed step. But the failed commit may have counted, so a later view could
then go forward to a step that the program had rolled back.

**Cost.** None in a healthy job. `restore` has one more error code, which the manual's loop already handles.
