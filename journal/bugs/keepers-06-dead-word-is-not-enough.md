# `--dead` for the dead rank alone was not enough

**Found** by a model-made test of the keeper's new rules.

**Cause.** It cannot be. The old keeper's host may have gone on with that rank, and still run: the
model's `EXCUSES_ADD_UP`.

**Fix.** The refusal now names the ranks that are left to check.

**Test.** `dead_word_is_not_enough.sh`, which now runs both cases that look alike.

**Cost.** None.
