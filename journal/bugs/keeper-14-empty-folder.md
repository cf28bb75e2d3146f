# A keeper on a folder with no log never served

**Found** by a model-made test of the keeper ([find 14](../finds/keeper.md)).

**Cause.** It waited for a first entry.

**Fix.** It serves as soon as the folder has the secret.

**Test.** `keeper/empty_folder_is_never_relearned`.

**Cost.** None.
