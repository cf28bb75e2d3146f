# A member that closed left parts with one copy

**Found** by a model-made reading of the code: [public 2](../finds/public.md).

**Cause.** A close does not end a view, and only `restore` renews copies.

**Fix.** Members that keep an unfinished checkpoint in memory end the view 2 s after one has left.
Ending it at once would fail the last collective of a job that ends without `finish`.

**Test.** `AMemberThatClosesWithItsCopiesEndsTheView`, and the find's script in
`tests/faults/public`.

**Cost.** A member that leaves early costs the work since the last checkpoint. Until that `restore`,
a close counts as a loss.
