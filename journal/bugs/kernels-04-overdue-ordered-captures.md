# An overdue ordered callback's captures were destroyed beside the next callback

**Found** by a model-made test of [the adapters](../finds/kernels.md). Release 0.4 is right.

**Cause.** Thread 0 awaited the tasks after the ordered queue had gone on, and then destroyed the closures itself.

**Fix.** It hands them to that queue, as the dispatcher does with all others. So does the path without libgomp's groups.

**Test.** `kernels/overdue_ordered_capture_ends_beside_a_callback`.

**Cost.** One more job for each such batch.
