# A peer's status hid that of the rank that had failed

**Found.** By a model-made test of the operator's tools. A rank closed and exited with 3, and the
job exited with 1 in 3 of 30 runs.

**Cause.** A node closes before its process exits, so a peer can fail and exit first.

**Fix.** A process [notes](../job-status.md) that an operation has failed because of another rank,
and then gives way to one that has joined and has no such note.

**Test.** `JobEnd.ARankThatFailsBecauseOfAnotherDoesNotGiveTheStatus`.

**Wrong guesses.** Letting status 1 give way to any other is wrong just as often: the cause may exit
with 1, and its peers with 2.

**Cost.** One write to a local file, at a process's first such failure.
