# A full early budget went unnoticed while a transfer waited for its handle

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** Such a transfer counted as under way.

**Fix.** It counts as idle when no task is ready.

**Test.** `tests/faults/runtimes/swap_in_place.sh`.

**Cost.** Not measured.
