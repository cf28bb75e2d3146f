# Finds of a model-made test of endings, runtimes and blocks

Each script's comment has its steps and its control. Counts are for 87413a6c. Every control held.

| Script | What shows | Promise | Cause | Shown | The release |
|---|---|---|---|---|---|
| onetbb_nests_while_a_socket_is_silent | A callback starts inside one whose loop waits for a socket | schedulers.md: no callback starts inside another | thread_states.hpp:90 counts timers and disks as work, but not sockets | 5 of 5 | Holds |
| onetbb_socket_reader_shares_index | A spare shares the index of a callback that is busy with `recv` | The same section: only if all wait | thread_states.hpp:86-89: `recv` does not change /proc's `io`, so it passes for spinning | 4 of 4; 2 of 4 with reads of 4 KiB for 5 s | Holds |
| openmp_two_zeros_while_a_task_waits | 40 steps have their scratch space overwritten. Under GCC the tasks must come from a callback with no captures | A4; schedulers.md describes it | openmp_team.hpp:266, while thread 0 runs tasks without the turn | 3 of 3 | No verdict in 20 s |
| cancelled_graph_drops_failed_send | Graph, drain and close report nothing | No failure goes unheard | flow_graph.hpp:42: `try_put` succeeds, and its task is cancelled | 2 of 2 | The same |
| failed_get_unheard_at_exit | Status 0 | design.md: a failure whose callback has not started is unheard | store/service.cpp:133 does not record it as untold | 2 of 2 | The same |
| onetbb_sleeping_thread_hangs_waits | Callbacks that wait for later ones stand still (watched for 12 s) beside an unrelated sleeping thread | Every completion arrives; schedulers.md states the condition | thread_states.hpp:64, 90 | 3 of 3 | Hangs, even in the control |
| refusal_revokes_in_new_session, refusal_revokes_after_cancel | The next post revokes the channel | F6, M7; interface.md describes the revoke | node/refusals.cpp:79: neither clears a gap | 2 of 2 each | Holds |
| paused_owner_memory_unbounded | The owner grows by 619 MiB, and by 31 in the control | U6 | store/relay/downloads.cpp:57 admits the whole line | 1 of 1, and 2 of 2 on 3ca68dec | 2,299 MiB |
| trickling_blocks_hold_other_gets | An ordinary get takes 15 s | T7 | Inferred: protocol/bulk/page_checker.cpp:169-172 sets nothing aside while each fault ends within two ticks. 125 blocks at 40 ms show it, and at 120 ms do not, so it is not the line of 128 | 2 of 2 | The same |
| return_3_becomes_79 | Status 79 | M15; interface.md gives 79 for destruction | node/exit_check.cpp:244 | 2 of 2 | The same |
| pinned_padding_passes_cap | A cache of 128 MiB takes 205, and 137 in the control | S5; store.md says that padding keeps no get waiting | store/cache.cpp:75 | 2 of 2 | The same |

Not shown: a callback's own wait on a silent socket does no harm. Gets with rising priorities did not fill the owner (3ca68dec).

Leads, by reading:
- OpenMP's `is_stuck_` is never cleared within a region.
- `released` failures take the same path as a get's at exit.
- With the page checker mended, a trickle would still keep the line of 128 shut.
- The StarPU-MPI fixes were not tested.
