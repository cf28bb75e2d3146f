# Saves failed under a parent of mode 711

**Found** by a model-made test of checkpoints: [saves 13](../finds/saves.md).

**Cause.** Every save opened the parent, to flush it.

**Fix.** A leader's first save flushes all the folders above in which the user could have made one.

**Test.** The find's script in `tests/faults/saves`.

**Wrong guesses.** Flushing only what this save has made misses a process that was killed between
the two.

**Cost.** None. Later saves flush one folder fewer.
