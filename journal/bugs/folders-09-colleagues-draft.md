# Another user's draft stopped all saves in a folder with the sticky bit

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** A saver shuts out another by renaming its draft, which that bit forbids.

**Fix.** It then takes the name that the draft would get, with an empty file. The file and the
rename exclude each other as the two renames do.

**Test.** `AnotherUsersDraftStopsNoSaveAndIsNeverPublished`, `colleagues_draft_stops_all_saves.sh`.

**Wrong guesses.** That refusing was the only safe answer. And a mark that the publisher reads after
its rename: a reader could not tell which of the two came first.

**Cost.** One `stat` for each checkpoint in a listing. A run that starts again after its checkpoint
was deleted skips numbers, so it can only look for the file just before it publishes. A pause between
those two calls, beside another user's run, is not covered.
