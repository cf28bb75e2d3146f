# A long log kept a replacement out

**Found** by a model-made test of the keeper ([find 12](../finds/keeper.md)).

**Cause.** Its first report made the keeper read every file again, in one answer.

**Fix.** It starts with the entries that `join` read. Answers to reports come from memory, in pieces
of about 128 KiB.

**Test.** `keeper/long_log_shuts_out_a_replacement`.

**Cost.** Reading a whole log from a keeper takes a call for each 256 entries.
