# A host that returns just after a commit undoes a step

**Found by** model-made schedules of `simulate-launcher`: 8 of 900 of `notices_to_half`.

**How it showed.** The program passed `View::notice()` to each commit, also an empty one. A host came back within 0.5 s of a commit, and the next
view began at that commit, although another step was done by then.

**Cause.** The keeper kept each rank's last report, and with it the request to apply the plan at that commit. The rank had had its answer, and was at work again.

**Fix.** The request lapses with the report whose answer completes the commit. The keeper tests that as the rank does: the commit is entered, and the plan allows no change.

**Test.** `ALaunchedJob.UndoesNoStepForAHostThatReturnsJustAfterACommit`.

**Cost.** Such a host comes in at the next commit.
