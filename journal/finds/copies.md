# Late keepers, copies of the folder, and aborts

Model-made. Each script's header has the steps. Each failed in at least 4 of 4 runs, and held in at least 2 of 2 with CONTROL=1.
Paths are in src/membership.

| # | Script | What you get | Promise | Cause | Before the fixes; release |
|---|---|---|---|---|---|
| 1 | firewall_splits_two_late_keepers | Both sides get view 1 and commit | One history; "firewalls refuse too" | mandate.cpp:71: a vacancy keeps its address and has life 0, so it passes for a successor on that host | Fails; fails |
| 2 | true_last_commit_is_ignored | A true `--dead --last-commit 1` on a log with none exits 0, and the left-out rank gets view 1 with no commit | V5; "refuses any number but the log's" | tools/cli/membership.cpp:135 compares the number only after a refusal. mandate.cpp:305 admits the entry as unkept. Then find 1's cause | The option is new |
| 3 | restarted_founder_counts_for_both_sides | A second view 1, without the commit. No `--dead` was said | V1, V5 | The witness is a retired rank that met no keeper (witness.cpp). mandate.cpp:186 counts restarted founders, which may have pledged earlier | Fails; fails |
| 4 | closed_founder_counts_for_both_sides | Both sides get view 1 and commit | One history | mandate.cpp:186: a closed founder leaves `rivals` but stays in `founders`, so it counts for both sides | Fails; not reached |
| 5 | moved_founder_stalls_late_keeper | `no_keeper` with all ranks heard. The documented remedy retires the healthy replacement | Retiring is a last resort | `rival_founders`; `retire` cannot excuse an earlier process alone | Holds; holds |
| 6 | dead_word_leaves_late_keeper_unsure | `retire --dead` exits 0, and the rank gets `no_keeper` with the advice to run it | keeper.md | membership.cpp:135: the rank is vacant, so nothing is refused and `--last-commit` is never named | Holds; holds |
| 7 | late_keeper_never_enters_abort | The others run on, and a restart is refused with a wrong cause | V14 | desk.cpp:263 needs a sure keeper, which a late one without views never is. desk.cpp:206 blocks other entries | Fails (the restart got in); holds |
| 8 | next_stage_joins_after_abort | A next stage joins after an abort | V14 | desk.cpp:191 stores `found` despite a requested abort | Fails; holds |
| 9 | abort_command_fails_on_a_full_folder | `landfall abort` ends nobody, and advises `retire --dead` | V14; tools say only what they know | The keeper's failed write reads as a refusal, and desk.cpp:234 never matches an operator's abort | Fails; holds |

## Leads

- An empty `abort-0` in the folder stops a running keeper from serving (seen once; `look_for_aborts` throws before `serve`).
- keepers/dead_word_is_not_enough states `--last-commit 1` although ranks 0 and 3 had a later view. The option does not cover views.
- tests/sim/views/program.cpp now asks for a view 15 s after a neighbour's close, which could hide a hang.
