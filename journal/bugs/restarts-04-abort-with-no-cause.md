# Under mpirun with a keeper, an abort often printed no cause

**Found** by a model-made test of the operator's tools: 31 of 60 jobs ended with no word of why, and 0 of 20 on 0.4.

**Cause,** by reading. The rank prints once it knows that its entry is the first. The entry goes through the keeper, which tells
the other ranks at once. One of them exits, and `mpirun` kills the rank before it has printed. `landfall run` gives it a second.

**Fix.** `landfall keeper` prints the cause too. It outlives the ranks, so this does not depend on a race. The rank's own line
can still be lost, so a user who discards the keeper's output may see none.

| Option | Why not |
|---|---|
| Print before the entry is made | 512 ranks that abort at once would print 512 causes, of which one counts |
| Let the other ranks wait a moment | It only narrows the race, and their programs run on meanwhile |
| Ignore `SIGTERM` while aborting | `SIGKILL` follows. [Built](../patches/aborter-ignores-sigterm.patch), it left 3 of 20 jobs silent, against 8 |

**Test.** `restarts/mpirun_abort_has_no_cause`, which now waits for the keeper's line before it ends the keeper. On the old code
2 of 10 jobs were silent with that wait.

A model-made check found that wait slightly laxer than the first form, which also passes, in 50 of 50 jobs. `mpirun`'s own output
still lacked the cause in 7 of 20.

**The fix's own bug,** found by that check: `fmt::print` threw on a full disk, and a closed pipe gave `SIGPIPE`, so an abort ended the
keeper. It now uses `fprintf` and ignores that signal. `backlogs/keeper_dies_of_an_abort` shows it.

**Cost.** One more line of output for an aborted job.
