# The live process of a rank was evicted (fixed in part)

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** A process that had been stopped during the first `join` woke and evicted its replacement.
Across a partition, two replacements evicted each other, and dead joiners evicted their successor. An old
process whose peers had all restarted was never told.

**Cause.** Any roster without its own life made a joiner take over. The other cases come from joins that
return without having reached every rank.

**Fix.** The sleeper's `join` now fails, since the holder answers. The other three stay open, with tests that
are expected to fail. They go away if a replacement waits for every rank, as the open case of a partition
needs too.

**Test.** `Jobs.ASecondOneInTheSameFolderNeitherEvictsNorHidesARank` covers the refusal. It was seen to fail
on the released code.

**Wrong guesses.** Breaking the tie between two replacements of one generation by their lives. The winner may
be the one that joined first, and a rank that had met the later one would then take messages from a process
that it rightly rejects today. This was reasoned, not run.

**Cost.** None beyond that of telling runs apart.
