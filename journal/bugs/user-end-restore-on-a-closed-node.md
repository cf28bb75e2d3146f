# `restore` gave `fresh` on a closed node

**Found** by a model-made test of a solver in C: [the end of its finds](../finds/user.md).

**Cause.** A second `restore` with nothing saved took no step with the others.

**Fix.** Every `restore` ends in an allreduce.

**Test.** `AClosedNodeRestoresNothing`.

**Cost.** None beyond that of public 3.
