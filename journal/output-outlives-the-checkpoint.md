# The output outlives the checkpoint

**Problem.** Fifteen bugs (bugs/output-*) dropped a checkpoint or a line on a guess: that output had
arrived, that `write` had returned, that a deputy would catch up, or that `srun` would write it.

**Rule.** Nothing is dropped until the output is synced on a disk that stays.
[docs/internals/output.md](../docs/internals/output.md) has the mechanism.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who waits | The keeper, before the commit | The rank, by the receipt that `replay` had. That needs files in `TMPDIR`, and every program would have to ask |
| Output is lost | The supervisor ends the job | An error from `finish`: with `--restart` the work would be redone until the restarts ran out. An abort in the log: that may be on the same full disk |
| A line without an end | Quoted among the errors | Ending it. A filter's buffer cuts lines too, and those would be broken in two with no fault at all |
| When a deputy counts | From one piece behind | From when it is level. Under steady output the others are always a round trip ahead |
| Old deputies in a drain | They still confirm lines | Only those that stay. Ranks would block in `write` until gigabytes were copied, and save nothing |
| A handover with copies under way | At once, and the old host stays as a holder | Waiting for the copies, which gains nothing, since the next supervisor can fetch them |
| The sizes in the ledger | Once a second, and with each success | With each confirmation, which sends ten records a second to every agent. None at all, since nothing else shows that all copies are gone |
| A cut file | A failed write, and so a handover | New names within a term, which would change the folder's format |

**What went wrong on the way.**

- The first build chose deputies once a second, and from the agents that had come. Under load, a
  program that printed before its `join` had 2,000 lines of each rank confirmed with one copy.
  Deputies are now chosen at each arrival, and not before all agents have come.
- With pieces of 1 MiB on links of 8 Mbit/s, a drain once held saves up for over 6 s on crowded
  cores. The ledger's records wait behind a piece, so pieces of a backlog are now sized by time.
- A leaving deputy gave up its vote at once, and so never heard of the next supervisor. With
  `--restart` alone, it was also given up after 2 s. Both lost output after five notices at once.

**Cost.** Three alternating runs, on four cores of a host with a load of about 90, so they are rough.

| | 0.6 | With the rule |
|---|---|---|
| A detached job on four hosts prints 200 MiB, and `attach` reads it | 5.4, 5.2 and 4.9 s | 6.9, 7.0 and 4.9 s |
| A local job of four ranks saves once and finishes | 244, 244 and 152 ms | 318, 229 and 170 ms |

## Lines of saved steps

This entry first called [their loss](bugs/lost-host-takes-saved-lines.md) beyond repair, since saves must go on while nobody reads, and the
launcher cannot tell afterwards what a host had. But it can be told beforehand.

| Option | Why, or why not |
|---|---|
| Every commit passes the keeper's gate | A round trip to all agents and a turn of the keeper for each commit, even in a job that prints nothing. One silent agent would stop all saves |
| The agent empties the pipes at each save | While nobody reads, the supervisor's memory grows without a bound |
| Fail each job that loses a host | One ordinary fault would end it |
| Skip the save after a while | Programs that never expected `save_skipped` would end because an agent is stopped |
| **The rank waits for its agent's count, and a debt stands in for lines that are held up** | Chosen. A silent rank pays a few reads of a file in memory |

Only the last was built. Its first form counted a debt as lost when the agent was given up. A job that finished within those 34 s still gave 0,
so the gate now counts open debts too.

**What stays open.** A debt of the supervisor's own host goes with that host. Lines in a rank's own buffer or filter have not been printed
as far as anyone can tell, and [nor has a result there](bugs/finish-misses-a-filters-result.md). `View::commit` does not wait for lines.
