# One of several added hosts stayed a spare, beside a vacant rank

**Found** by a model-made trial, in 3 of 30 jobs whose five agents were started together, three of them on hosts that the file lacked.

**Cause.** An addition counts the ranks that the job should have: the live ones, those that are coming, and the new slots. A host that
an earlier addition had made ready, but whose rank had not begun to come, was in none of these.

**Fix.** Such hosts count as far as the job already lacks ranks. So spares that were meant as spares still do not.

**Test.** `pool/additions_before_the_first_view` failed before.
