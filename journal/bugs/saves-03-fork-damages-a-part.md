# A forked child damaged a part

**Found** by a model-made test of checkpoints: [saves 3](../finds/saves.md).

**Cause.** Parts went through stdio, whose buffer the child flushed again.

**Fix.** Plain `read` and `write`.

**Test.** `AChildThatFlushesItsStreamsDamagesNoPart`, and the find's script in `tests/faults/saves`.

**Cost.** One more copy of each byte, into a buffer of 1 MiB.
