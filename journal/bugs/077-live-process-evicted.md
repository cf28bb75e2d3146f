# The live process of a rank was evicted

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** A process that had been stopped during the first `join` woke and evicted its replacement.
Across a partition, two replacements evicted each other, and dead joiners evicted their successor. An old
process whose peers had all restarted was never told.

**Cause.** Any roster without its own life made a joiner take over. A `join` took a generation, and returned, without
having reached every rank. And only gossip told an old process.

**Fix.** The sleeper's `join` fails, since the holder answers. A replacement [takes a generation](../fencing.md) only once
every rank has answered it, and asks the holder again if that took long. A replacement calls its stopped or unreachable predecessors,
in the end once a minute, until they answer. Its fence names them, so that the list outlives it. The list holds four for each rank.

**Test.** `Jobs.ASecondOneInTheSameFolderNeitherEvictsNorHidesARank`, `TwoSides.*` and `Sleeper.*`.

The scripts that found it stop early now. Two need a replacement to take a generation across a partition, which the fix forbids: `TwoSides.LeaveTheRankToOne*` and
`LeaveTheRankToALive*` have their faults and their verdicts. The third reads the generation of the sleeper, whose `join` now fails:
`Sleeper.InItsFirstJoin*` takes its place.

**Wrong guesses.** Breaking the tie between two replacements of one generation by their lives. The winner may
be the one that joined first, and a rank that had met the later one would then take messages from a process
that it rightly rejects today. This was reasoned, not run. Calling every 8 s for good: a job with a
dead host then never came to rest, which the simulator showed.

**Cost.** That of [the wait](074-receives-from-an-old-life.md). A replacement that is killed in the moment between its first
fence and its return has still evicted the holder.
