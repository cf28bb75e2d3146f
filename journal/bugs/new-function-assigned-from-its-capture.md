# Assigning a `Function` one that its own captures hold used freed memory

**Found by** a model-made reading of the headers.

**Cause.** The assignment destroyed the old callable before it took the new one.

**Fix.** It takes first.

**Test.** `Function.CanBeAssignedOneThatItsOwnCapturesHold` fails without the fix.

**Cost.** One more move of at most 48 bytes in each assignment.
