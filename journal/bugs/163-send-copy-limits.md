# `send_copy`'s limit was off at half the budget and at huge sizes

**Found.** By the checked random history and a model-made test of threads.

**Cause.** 512 bytes were added to the size before it was compared. That refused exactly half of the
budget, and wrapped for the largest sizes.

**Fix.** The size itself is compared. The charge is capped at half of the budget, so a record always
fits once `on_room` has run.

**Test.** `CopyBudget.TakesExactlyHalfOfItselfAndNoMore` failed on the released library.

**Cost.** None.
