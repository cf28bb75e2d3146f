# A job on fewer ranks dropped parts in silence

**Found** by a model-made reading of the code: [public 3](../finds/public.md).

**Cause.** Nothing compared the parts that were restored with those that were saved.

**Fix.** `save` and `finish` refuse to drop a part with blocks that no member has restored.

**Test.** `APartThatNobodyHasRestoredIsKept`, and the find's script in `tests/faults/public`.

**Wrong guesses.** Failing `restore` would break programs that read an index first, as `replay`
does.

**Cost.** One allreduce for each `restore`.
