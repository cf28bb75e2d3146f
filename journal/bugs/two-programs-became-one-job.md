# Two programs with one name became one job

**How it showed.** A script of two programs ran with `--stage`, and one rank skipped the first. Its second program joined the
other rank's first, and they swapped messages with success.

**Cause.** Nothing compared programs. No library can tell a master and its workers from two strangers, so the first must say so.

**Fix.** A process has a program: `LANDFALL_PROGRAM`, or its build id, or a hash of its file. Gathering ranks end each report
and answer with it. The founding entry of the log has it too, and replacements and spares check that before they write anything.

| Option | Why not |
|---|---|
| A hash in the greeting, which a model-made review proposed | A replacement enters the log, and so evicts its rank's process, before it greets any rank. A spare greets none until it is needed. A hash also names nobody |
| A part of the stage | A mismatch would wait for 120 s, as another stage does |
| The arguments too | A restart may add `--resume` |
| Failing only the two ranks that meet | The others waited for `join_timeout`. Each rank now tells its parent and children, for up to 1 s |
| With no build id, a hash of the code in memory | A breakpoint changes it, and it misses programs that differ only in their data |
| The program headers beside the file's hash, for `ld.so ./program`, where `/proc/self/exe` is the loader | Two programs that differed in one constant had the same headers, and swapped messages. That start is now refused |

**Two mistakes on the way.** A rank's copy of the log rebuilt the founding entry without its text. Its digest then differed from
the keeper's, and no keeper became sure. Two tests of `Rejoin` showed it. Then a founder that had the executable under another
name made another text, with the same effect. The copies now leave that name out (`leftovers/renamed_program_gets_no_view`).

**The log stays in format 1.** Every entry has always had a text, which was empty in `found`. An empty one checks nothing.

**Test.** `Meetings/OneProgram.*`, `leftovers/programs_of_one_name_mix` and `leftovers/programs_without_build_ids_mix`.

**A race in a test.** `OneProgram.AStrangerDeepInTheTreeEndsEveryJoin` once ran into its time limit. A debugger later caught
it asking for the ranks' status before any had made the job folder. That threw, and the unwinding waited for 18 joins. The
test now awaits rank 0's card first, and has passed 3,500 runs since.
