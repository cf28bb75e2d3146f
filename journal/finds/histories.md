# Finds of a model-made test of histories

Paths are under `src/`. Causes are from reading. All use the default timeout.

## 1. A healed cut of the keeper's host retires healthy ranks, and loses a confirmed checkpoint
`healed_cut_loses_checkpoint.sh`, `healed_cut_retires_the_healthy.sh`. K1; "retiring is a last resort"; keeper.md, "its ranks get
`no_keeper` until the others are back".
- **Steps.** Eight hosts run the manual's loop, with checkpoints in memory and `landfall keeper` on rank 0's host. That host's
  cable is out for 11 to 13 s. No process is killed.
- **Got.** As the cut heals, up to six of the seven other ranks are retired. `restore`: "the checkpoint of step 2 is lost".
- **Cause.** Rank 0's gaps have lasted (membership/arbiter.cpp:149, :178), and the retirement is only held back. The first anchor
  that is heard again releases it (membership/mandate.cpp:199), against all whose calls come a moment later.
- **Rule.** After holding back, give the others the full patience from the first anchor's return.
- **Runs.** Checkpoint lost: 8 of 8 as scripted, where the cut moves behind the second host for its last 1.5 s; 8 of 12 with only the
  one cable (`TOGETHER=1`, `AFTER` 3.6 to 5.2; none at 4.0 or 4.4, and 0 of 8 on six hosts at 4.2); control 0 of 8.
  Ranks retired, with only the one cable: 11 of 12; control 0 of 9.
- **The release** loses the checkpoint too (2 of 2): it goes on with rank 0 alone. The new rule against that is incomplete.

## 2. A keeper restart strands replacements that are in `join` (NEW)
`keeper_restart_strands_joiners.sh`. I3, V11.
- **Steps.** Hosts file. Three of five ranks crash and are retired. A cut of 2 s holds their replacements in `join`, and the keeper is
  killed and started again.
- **Got.** All five processes run and are in reach, but the joins fail at `join_timeout` (also at 120 s), and a survivor gets no view.
- **Cause.** The joiners are holders in the log, but pledge only after `join`. So there is no majority (membership/mandate.cpp:126).
  They begin again on the new keeper (membership/join.cpp:141), which admits nobody until it is sure (mandate.cpp:245).
  keeper.md asks for "most of the ranks", but here all of them call it, and none is dead.
- **Rule.** A joiner that the log names finishes its join, or pledges.
- **Runs.** 9 of 9; control 0 of 4; the release 0 of 4. It held with a job folder, and with 2 of 4 or 3 of 6 joining.

## 3. `close` succeeds although a save with no callback is lost
`close_misses_pending_save.sh`. checkpoints.md, "reports its failure as a send does, through a drain or `close`".
- **Steps.** `save(1, blocks, {})` and `close`, while the worker is in a task.
- **Got.** No error, and the next job finds no checkpoint. The destructor later ends the process with 79.
- **Cause.** Its hold has no alarm (checkpoint/checkpoints.cpp:52), so protocol/base/ledger.cpp:169 skips it.
- **Runs.** 9 of 9; control 0 of 8. The release has it too, with status 0.

## The records
| Script | Adds | Planted faults that it caught |
|---|---|---|
| `deep_record.sh` | No views, readmission, 50,000 in flight, any size, cancels, refused posts, late offers, drains, revokes, exits, C sends, shared hosts | `byte`, `drop`, `twice` |
| `runs_record.sh` | The C interface, the launcher, `finish`, lost jobs, up to six runs on a folder | `wipe`, in 30 s. Two shorter runs missed it |
| `whole_record.patch` | `PER_HOST`, `KEEPER_WITH_RANKS`, `DEPTH`, lost and paused hosts, exits, an old log | `byte`, `late` |

Of the patched record's five failures, two were find 1 and one looks like find 2. Two were the documented stall when most ranks die
with the keeper. Three of `deep_record.sh` were its own mistakes, now mended: the numbering of `at_once` callbacks (inferred from
the record), and unconfirmed sends that had met a receive (both records pass now). The Python has not been through mypy or ruff.

## Leads
- The keeper of `landfall run` goes on with its own host, so by the documents a cut of that host loses checkpoints in memory.
- Find 1 after a pause of all other hosts, or an outage of the switch.
- Under `--restart`, jobs whose ranks all fail seem to end with the restarts' `join` status, and not the first failure's (O2).
- A pending commit with no callback has no alarm either (node/views/view.cpp).
- Not covered: spares, power cuts of the folder, messages over 256 MiB, over 24 ranks.
