# `landfall chaos` blamed the library for late workers and mended cuts

**Found** by its own default runs, and traced by a model-made test of the project's record.

**Cause.** There were four.

- `error_deadline` timed every cut, even one that a detour had mended. So it reported sends that only waited for their receives.
- `no_hang` and `readmission` counted from the post, while the load's own workers were up to 34 s behind.
- An operation whose callback died in a killed process's queue was taken to be pending until the kill.
- A contribution to a reduction was taken to involve every contributor, though it names only the owner. Seed 211 showed that after the other fixes.

**Fix.** The checker works out which pairs had a route, through any chain of running ranks. Without one it demands an error, as before.
With one it now demands more than it did: the message must move (`takes_a_detour`), and the peer must not be lost. Each process records
its worker's late passes through the queue, and how far it had got. That time is left out only while a message needed the worker, and
the report says how many waits it could not judge. The injector also records how long a cut took to make, which was up to 1.7 s on one core.

| Option for late workers | Outcome |
|---|---|
| Lower the load when a worker is behind | Not built: it changes the workload of a failing test |
| Leave out all the time in which either end was late | Not built: rank 0 is nearly always late, so a matched message could hang there unseen |
| Time a killed process up to the last batch of completions that ran | Not built: a library that hangs queues no batch. The load's own tick marks the queue instead |
| Leave out late passes until both halves are posted (chosen) | A worker that is blocked in a post or misses a wake-up is not late, so those still show |

**Test.** `record/chaos_blames_the_library`, and the doctored histories of `late_workers_test.cpp` and `stalls_test.cpp`. With the planted bug
`keep-tiles-off-a-detour`, which is R25's symptom, seed 102 breaks `takes_a_detour` and `no_stall`. The older doctored histories that lost a peer
across one cut link of three ranks now cut off the whole rank, since that loss has become a violation.

**Wrong guesses.** A search first counted for 3 s towards a loss. On one core, a rank with 15 dead links and one relay needed 5 s, its peer was
then stopped for 5.2 s, and the loss was reported. A search now counts for 5 s, but excuses no loss by itself.

**Cost.** One more thread and two small files for each process of the load. None in the library.
