# Finds: anchors

## 1. Two restarts wait for each other (NEW; `two_restarts_wait_for_each_other.sh`)
- Steps: job without views, three hosts, `landfall keeper --ignore-crashes` on rank 0's host (the Slurm recipe's layout). Ranks 1
  and 2 crash and are restarted half a second apart. No keeper or network fault.
- Got: restart 1 waits for rank 2, and the keeper "does not let rank 2 in". Both fail at `join_timeout`. Promise: I3.
- Cause: after the first entry, `Mandate::choose_anchors` (mandate.cpp:95) spares rank 0 again, since `can_spare_its_host` (:84)
  counts the dead holder 2. The only anchor is then the joiner, which pledges only after `join`. `admit` (:245) needs a heard anchor.

## 2. A restart that dies in `join` stalls a job with views (NEW; `death_in_join_stalls_the_job.sh`)
- Steps: same layout, with views. Ranks 1 and 2 crash; rank 1's restart is killed in `join`; both are restarted.
- Got: both are refused until `join_timeout`, and rank 0's `next_view` stays pending, with no `no_keeper`. Promise: I4, V4.
- Cause: as in 1, the joiner is the only anchor. It has no lifeline yet, so its end is never seen, and a refusal no longer counts
  (`is_dead`, mandate.cpp:56).

## 3. Closed ranks keep a restarted keeper unsure (NEW; `closed_ranks_stall_new_keeper.sh`)
- Steps: job without views, with a folder. Two of four ranks close. The keeper is killed and restarted. Later rank 1 crashes.
- Got: its restart is refused: "The keeper does not hear ranks 2-3". Promise: keeper.md "Ranks that have closed need not be heard"; I3, I6.
- Cause: only the old keeper's memory has the farewells. Without views no `finish` is logged, and `report.closed` is never filled
  (reporter.cpp:119). The founders' pledges now switch off `is_unkept` (mandate.cpp:25).

## 4. After an earlier hiccup, a healed cut still loses the checkpoint (old bug, incomplete fix; `second_cut_loses_checkpoint.sh`)
- Steps: histories/healed_cut_loses_checkpoint.sh, but the ranks were suspended for 3 s earlier, since the last
  entry (ranks 0 and 1 resume first). That ended no view.
- Got: healthy ranks are retired; `restore failed: bad_checkpoint`. Promise: K1, V7.
- Cause: `Arbiter::note_return` (arbiter.cpp:81) counts each rank once for each length of the log, and the hiccup used that up.

## 5. A keeper that starts while the ranks join refuses restarts (NEW; narrow window; `keeper_started_amid_joins.sh`)
- Steps: job without views, with a folder. The keeper starts after rank 1's `join` returns and before the others'. Rank 1 crashes.
- Got: its restart is refused: "The keeper does not hear rank 1". Promise: I3. The Slurm recipe does not wait for its keeper.
- Cause: each rank decides for itself whether to pledge (`has_a_keeper_by_itself`, join.cpp:199). One founder's pledge switches off
  `is_unkept` (mandate.cpp:25), and the others never pledge.

## Runs (bug shown / runs)
| Find | Newest | CONTROL=1 | Before the fixes | Release |
|---|---|---|---|---|
| 1 | 5/5, and 3/6 with TOGETHER=1 (restarts at the same instant) | 0/3 | 0/1 | 0/1 |
| 2 | 5/5 | 0/3 | 0/1 | 0/1 |
| 3 | 5/5 | 0/3 | 0/1 | 0/1 |
| 4 | 4/4 | 0/3 | 1/1 | 1/1 |
| 5 | 4/4 | 0/3 | 0/1 | 0/1 |

With views, the case of find 1 recovers, but in 9.0 s (4.3 s before the fixes, 1.4 s on the release; one run each).

## Documented now, but they worked before the fixes and on the release (job without views, with a folder; no script)
- The keeper is down: a restart fails.
- Two hosts, and the keeper's loses power and reboots: rank 0's restart is refused, with the advice to use `retire --dead`.
