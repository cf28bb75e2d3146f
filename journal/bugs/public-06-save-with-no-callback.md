# A failed save with no callback was heard by nobody

**Found** by a model-made reading of the code: [public 6](../finds/public.md).

**Cause.** The outcome was dropped, in C++ and in C.

**Fix.** It is logged, and counts as an unheard failure. So does a call that is pending at
`exit(0)`.

**Test.** `AFailureWithNoCallbackReachesTheNextDrain`, and the find's script in
`tests/faults/public`.

**Cost.** Drains wait for a call with no callback.
