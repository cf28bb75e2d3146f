# A save after a failed restore deleted the checkpoint

**Showed.** In a model-made test, a part was away for one `restore`. The program started afresh, as
the manual advised, and its first save deleted the sound checkpoint. A backup's lone draft went in
the same way, even if that save failed.

**Cause.** A failed `restore` licensed the next save to replace what was there.

**Fix.** `save` and `finish` fail until a `restore` succeeds.

**Test.** `Refusal.AFileThatIsAwayForAWhileCostsNothing`, `damaged_seal_stops_all_saves.sh` and
`failed_save_deletes_a_lone_draft.sh`.

**Tried.** See [What a run may save over](../what-a-run-may-save-over.md).
