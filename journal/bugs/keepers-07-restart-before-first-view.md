# A restart of the keeper and a crash, both before the first view, stalled the job

**Found** by a model-made test of the keeper's new rules.

**Cause.** Until its first view a rank had no hotline, and so saw no keeper end.

**Fix.** Ranks pledge in `join`.

**Test.** `early_death_stalls_new_keeper.sh`, `early_replacement_is_shut_out.sh`.

**Cost.** As in keepers-03.
