# A pause at the end failed a job whose ranks all returned 0

**Found by** a model-made test of the fixes for last copies and fresh starts. [An earlier fix](leavers-take-the-last-copies.md) had caused it.

**How it showed.** A job saved in memory, and ended with no `finish`. One rank was paused for 7 s just then, and the job gave 79.

**Cause.** Two partners found nobody to take their copies, and took the silent rank for one that stays. It was only late in leaving.

**Fix.** Two promises meet here: such a job gives 0, and a `close` that takes a last copy along fails. If all that may stay are silent,
`close` still returns the error, but the process need not hear it. A silent rank that does go on finds the loss in `restore`.

**Not taken.** Waiting 30 s more for the silent would make `close` late after one crash. Having the launcher excuse the status would not
help a job with no launcher.

**Tests.** `checkpoints/pause_at_the_end_gives_79`. `checkpoints/silent_stayer_hides_lost_copies` guards the other promise.

**Cost.** A job that ends rank by rank with no `finish` still fails if a rank that has not left yet has no room.
