# No save after `restore` had refused a draft beside an older checkpoint (open)

**Found** by [a model-made test](../finds/silences.md). It came with
[the refusal](upgrades-03-draft-beside-an-older-backup.md).

**Cause.** The refusal was thrown as if the folder were another run's, which leaves the program outside its view's checkpoints.

**The attempt** is [a patch](../patches/later-draft-counts-as-damage.patch). It calls this damage, as the same draft in a folder
with no checkpoint is. A program that starts from its beginning then saves in place of both entries, and the script holds.

**Why it is undone.** A save removes all drafts before it writes. [A model-made test](../finds/drafts.md) killed a rank in that
save. The confirmed step in the draft was gone, and the next view restored the older checkpoint with no error, in 3 of 3 runs.
That is worse than a save that is refused. `drafts/failed_save_brings_back_an_older_step` now guards it.

**A smaller rule,** which was reasoned and not built, is to keep such a draft until the publication. But it may be a live run's,
and its withdrawal is what keeps two runs from both publishing. A kill just after the publication would also leave it there, and
the next `restore` would refuse the new checkpoint and advise a return to the work that was given up.

**Test.** `silences/no_save_after_a_refused_draft`, which is expected to fail.
