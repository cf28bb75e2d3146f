# A pending commit was entered again in the next view, and a real one was then lost

**How it showed.** In a model-made stress test under `landfall keeper`, with no fault. Members committed a step without
waiting, regrouped, and committed that step with a new note. That succeeded, and the next view had the old note: 47, 91
and 92 times in three runs of 300 rounds.

**Cause.** A report had one field for both the newest view in the rank's log and the view of its commit. A commit of view
V stays pending until it is settled, and by then the log may hold V + 1, where the keeper entered it again. The real
commit then had a number that was not above the last, which "succeeds and changes nothing".

**Fix.** A commit is one value of view, number and note, from the call to the keeper, which enters it only in that view.
A number that its view has committed with another note fails with `invalid_argument`. For that, each copy of the log keeps
a hash of every note. The log's format is unchanged.

**Test.** `keeper/pending_commit_enters_the_next_view`, `Keepers.EnterACommitInNoViewButItsOwn`,
`Keepers.ConfirmOnlyOneOfTwoNotesForANumber` and `Views.RefuseARepeatedNumberWithAnotherNote`.

`whole_record` had missed it, since its members waited for every commit. With `IMPATIENT=1` they do not, and it finds the
loss on 0.5 in 2 of 2 runs. Members that each chose at random did not find it (0 of 2): one that waits holds the view back
until the commit is settled. `views.pml` finds it with `UNNAMED_VIEW`.

**Not taken.** A five-line prototype had the rank report only commits of the report's view. It lost none in 600 rounds,
but left the keeper unable to check.
