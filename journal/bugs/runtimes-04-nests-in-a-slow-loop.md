# A oneTBB callback started inside one whose loop had a slow part

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** As in find 3.

**Fix.** As in find 3.

**Test.** `tests/faults/runtimes/onetbb_nests_in_a_slow_loop.sh`.

**Cost.** Not measured.
