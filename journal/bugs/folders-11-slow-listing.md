# A slow reader of a running job's folder got `fresh`

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** A listing that takes longer than a save can miss both the old name and the new one. At
that pace, only empty listings ever agree.

**Fix.** If the folder's time has changed, 31 listings in a row must find nothing.

**Test.** `ListingsThatMissTheCheckpointOfAChangingFolderAreRepeated`.

**Wrong guesses.** That two misses in a row were too unlikely to matter. Demanding that the time
stands still would keep out a program that writes its own files there all the time.

**Cost.** Those listings, in a busy folder with no checkpoint. So slow a reader gets an error.
