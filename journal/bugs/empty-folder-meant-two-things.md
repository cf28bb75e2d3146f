# An empty folder meant both not begun and finished

**Showed.** A job was submitted twice. One run finished before the other had seen its checkpoint,
and the other's saves then succeeded. A backup that caught only the draft of a first save gave
`fresh`.

**Cause.** A first save had no predecessor to check.

**Fix.** An empty folder gets a start file. A first save or `finish` needs it, and a draft without
it is refused.

**Test.** `idle_twin_saves_after_finish.sh`, the three scripts about a twin in a save, and
`backup_during_first_save_restores_fresh.sh`.

**Tried.** See [What a run may save over](../what-a-run-may-save-over.md).
