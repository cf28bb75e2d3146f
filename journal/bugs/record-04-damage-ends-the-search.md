# A link that damages packets kept ranks from joining

**Found** by a model-made test of detours: find 4 and find 5 of [its finds](../finds/record.md).

**Cause.** A garbled call was taken for a stranger at the address, so no relay or go-between was asked.

**Fix.** Only an answer that proves the secret ends a `Call`. A rank that has proved it to any other is not
blamed for its secret.

**Test.** `record/replacement_kept_out_by_one_link` and `no_start_across_a_damaging_link`.

**Cost.** A call to a port that a stranger has taken also asks its relays.
