# A failed save's images took the room of the confirmed ones

**Found** by a model-made test of checkpoints.

**Cause.** An heir had room for one checkpoint, and was offered two.

**Fix.** Each checkpoint has room of its own.

**Test.** `failed_save_crowds_out_the_confirmed.sh`.

**Cost.** An heir may take twice as much until the next `restore`.
