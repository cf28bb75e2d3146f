# A merged backup gave an older step, although a draft showed a later one

**Found** by [a model-made test](../finds/upgrades.md) of the operator's work.

**Cause.** Drafts were read only in a folder with no checkpoint at all.

**Fix.** `restore` always reads them. A sequence number beyond the next shows that a checkpoint is missing. `restore` then
fails and names both ways on, and nothing is deleted. The run that wrote the newest checkpoint goes on.

**Test.** `merged_backup_with_draft_restores_older.sh`, `ADraftBeyondTheNextCheckpointIsNamedAndKept`.

**Wrong guesses.** To read them in every survey, which made each save list its own draft.

**Cost.** A `restore` reads one header of each draft.
