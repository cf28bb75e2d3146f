# A run that was refused the folder saved there later

**Found** by a model-made test of checkpoints.

**Cause.** A save compared the folder's newest entry with the one that its run had restored. After the winner's
`finish`, both were "none" again.

**Fix.** All members remember that another run of their subject has overtaken them, and tell replacements. With
the folder empty, that run's `save`, `finish` and `restore` then fail.

**Tests.** `journals/refused_run_saves_after_finish`, and `ARefusedRunStaysRefusedAfterTheOtherHasFinished`.

**Wrong guesses.** "Once refused, always refused" is too wide. Two first saves at the same moment may both fail,
and then neither run could ever save.

**Cost.** One more small allreduce when `restore` looks at a folder, and one in a failed `save` or `finish`. Not timed.

**Still open.** A twin that never sees the winner's checkpoint has nothing to remember
(`journals/idle_twin_saves_after_finish`). `finish` leaves no entry, so the twin's listings are the same as if it had
been alone. A fix needs a lasting mark in the folder, which is a new layout. That was not tried.
