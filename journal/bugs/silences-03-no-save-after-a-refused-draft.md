# No save after `restore` had refused a draft beside an older checkpoint

**Found** by [a model-made test](../finds/silences.md). It came with
[the refusal](upgrades-03-draft-beside-an-older-backup.md).

**Cause.** The refusal was thrown as if the folder were another run's, which leaves the program outside its view's checkpoints.

**Fix.** It is damage, as the same draft in a folder with no checkpoint is. `restore` fails and changes nothing, and a program
that starts from its beginning saves in place of both entries.

**Tests.** `silences/no_save_after_a_refused_draft`, and `ADraftBeyondTheNextCheckpointIsNamedAndKept`.

**Cost.** Such a save removes the draft, which the refusal used to protect by accident.
