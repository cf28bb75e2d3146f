# A twin that was refused in its first save saved after the other run's `finish`

**Found** by [a model-made test](../finds/silences.md) of the keeper's latest fixes.

**Cause.** A run remembered that it was overtaken only if it had seen the winner's checkpoint. One that lost its draft had not.

**Fix.** The loss of a draft counts too, and all members learn of it. The exception is a run that withdrew others' drafts, and
whose next listing lacked its own. The run that made the last withdrawal is therefore never shut out.

**Tests.** `silences/twin_refused_in_a_save_saves_after_finish`, `silences/twin_paused_in_a_save_saves_after_finish`,
`ARunThatLostItsFirstDraftStaysRefusedAfterTheOtherHasFinished` and `OneOfTwoRunsThatTakeEachOthersFirstDraftGoesOn`.

**Wrong guesses.** To look for the winner's checkpoint after the failure misses a winner that has yet to publish, or has
finished already. To count every lost draft shuts out both of two runs that stop each other: the last test then fails 10 of 10.
That is common. Of 300 pairs that were let go at once, both first saves failed in 87. With the fix, one run of each pair went on.

**Cost.** One more small allreduce in a save that has lost its draft. A run whose first draft is taken cannot save in the empty
folder any more, even if the taker is killed before its own first save ends, or if a cleaner took it. Nothing that the run can
see tells a cleaner from a run that has finished. It has confirmed nothing by then, and its errors say to end it.

**Still open.** A twin that loses its draft just as it withdraws another is like
[the idle twin](journals-02-refused-run-saves-after-finish.md): it may save after the other's `finish`.
