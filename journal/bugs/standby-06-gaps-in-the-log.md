# A gap in the log was never mended, and was written into

**Found** by a model-made test of standby keepers.

**Cause.** The keeper looked only for the first and last entries. Other writers took the first
missing file for the log's end.

**Fix.** Writers list the folder, and read a missing entry from the keeper. The keeper looks at all
entries in turn.

**Test.** `restart_writes_into_a_gap.sh`, `second_cleaning_is_not_mended.sh`.

**Cost.** One listing for each reader, and about 80 more looks at the folder a second by the keeper.
