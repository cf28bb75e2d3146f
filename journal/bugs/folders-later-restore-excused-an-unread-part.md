# A restore of other parts let a run save over one that it could not read

**Found by** a model-made attempt to break the rule that a run never saves over what it could not read.

**How it showed.** A job restored its parts one at a time. Part 0 was away for a moment, and the last part was
read. The job began part 0 anew, and its next save deleted the sound checkpoint.

**Cause.** Any `restore` that succeeded cleared the record of the failure, whatever parts it had asked for.

**Fix.** The members note each part that one of them asked for in vain, and merge those notes in the
reduction that every `restore` already has. The failure stands until each such part has been read in this view.

**Tests.** `saves/later_restore_excuses_an_unread_part` failed before.
`Refusal.ARestoreOfOtherPartsExcusesNoneThatCouldNotBeRead` also has another member read the part.
