# A rank that left during `landfall retire` gave its copies to the ranks that went

**How it showed.** A model-made reading of [the guard](retire-takes-the-last-copies.md) found it. The command counted on rank 4's copy of a part,
and was to take ranks 1 and 5. Rank 4 left before the entry was in, and chose those two as its heirs. The command exited with 0,
and the checkpoint was lost.

**Cause.** Nothing tied a rank's answer to what it did next.

**Fix.** The command counts on a rank only once that has the list of those that go. A rank that leaves gives each image to at
least one that is not on the list, and passes the list to its heirs. If the retirement never comes, that costs a third copy at
most, so the list needs no expiry.

**Test.** `leads/leaver_hands_its_copies_to_the_retired` failed in three runs of three.

**Not taken.** Telling the ranks that go to take no images. A paused one would miss that, and a refused command would have to undo it.
