# A `ready_at` was seconds too early

**Found by** a model-made test, once, as a lead: 7 s early.

**Cause.** The engine's clock is the steady one plus the gaps that other clocks have shown. `ready_at` was a reading of it, less
the gaps that were known a little later. If any thread found a gap in between, as when the wall clock is set forward, that
gap was taken off although it had never been added. I could not tell whether that is what that test saw. A process that is
stopped between the reading and the push looks the same, and nothing can prevent that.

**Fix.** `ready_at` is read from the steady clock itself, just before the reading by which leases are checked.

**Test.** `Suspension.DatesNoCompletionBeforeItsPost` fails without the fix.

**Cost.** One more reading of the clock for each batch of completions. Not timed.
