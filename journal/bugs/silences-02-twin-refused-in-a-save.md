# A twin that was refused in its first save saved after the other run's `finish` (open)

**Found** by [a model-made test](../finds/silences.md) of the keeper's latest fixes.

**Cause.** A run remembered that it was overtaken only if it had seen the winner's checkpoint. One that lost its draft had not.

**The attempt** is [a patch](../patches/lost-draft-shuts-a-run-out.patch). The loss of a draft counts too, and all members learn of it.
The exception is a run that withdrew others' drafts, and whose next listing lacked its own. The run that made the last
withdrawal is therefore never shut out.

**Tests.** `silences/twin_refused_in_a_save_saves_after_finish` and `silences/twin_paused_in_a_save_saves_after_finish` hold
with the patch, and `drafts/tied_twin_saves_after_finish` fails even then. All three are expected to fail.
`OneOfTwoRunsThatTakeEachOthersFirstDraftGoesOn` stays. `ARunThatLostItsFirstDraftStaysRefusedAfterTheOtherHasFinished` is in the patch.

**Wrong guesses.** To look for the winner's checkpoint after the failure misses a winner that has yet to publish, or has
finished already. To count every lost draft shuts out both of two runs that stop each other: the last test then fails 10 of 10.
That is common. Of 300 pairs that were let go at once, both first saves failed in 87. With the patch, one run of each pair went on.

**What the patch cost.** One more small allreduce in a save that has lost its draft. A run whose first draft is taken cannot save in the empty
folder any more, even if the taker is killed before its own first save ends, or if a cleaner took it. Nothing that the run can
see tells a cleaner from a run that has finished. It has confirmed nothing by then, and its errors say to end it.

**Why it is undone.** [A model-made test](../finds/drafts.md) showed that it shuts out a job that has no twin, in 3 of 3 runs each.
After a mount had lapsed in the first save, every save failed, and the next lost rank ended the job. After the folder was emptied
in a later save, the program could not begin again. `drafts/mount_lapse_ends_all_saves` and
`drafts/purge_in_a_save_bars_a_new_beginning` now guard both. The old bug needs a second run, and
[the idle twin](journals-02-refused-run-saves-after-finish.md) has the same effect with or without the patch.

**Smaller rules,** which were reasoned and not built:

- Lift the refusal when a listing shows the draft again. But a draft that was made while the mount was away lies beneath it, and
  never shows again.
- Remember only if a listing after the failure shows another run's checkpoint. That misses a winner that has finished or has yet
  to publish, and a lapsed mount can still show an old checkpoint beneath it.
