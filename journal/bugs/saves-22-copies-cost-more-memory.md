# Copies in memory cost a quarter too much

**Found** by a model-made test of checkpoints: [saves 22](../finds/saves.md).

**Cause.** The header took each image just past a huge page.

**Fix.** An image has its own mapping, with small pages for its tail.

**Test.** The find's script in `tests/faults/saves`.

**Cost.** None measured. 256 MiB in parts of 4 MiB now cost 1,041 MiB during a save.
