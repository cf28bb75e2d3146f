# Finds in the adapters

Each script exits 1 on the newest code, and 0 with `CONTROL=1`. Its header has the steps. "Before" is the code from before the fixes.

| # | Script | What happens | Promise | Cause | Before | Release |
|---|---|---|---|---|---|---|
| 1 | ordered_team_of_one_defers_tasks.sh | Wrong sum (400, not 210), status 0 | schedulers.md: a team of one runs each callback and all its tasks before the next | openmp_closures.hpp:102: with `Tasks::awaited`, a strand's parts share one task and group, which is awaited after the batch | passes | fails |
| 2 | ordered_capture_ends_beside_a_callback.sh | A capture's destructor runs beside the next ordered callback: lost update | threading.md: `OrderedQueue` runs one at a time. schedulers.md says only "on any thread" | openmp_team.hpp:228 pushes `destroy_unused` to the team, past the strand | passes | passes |
| 3 | graph_inside_a_task_hides_failure.sh | A failed send is heard by nobody; drain ok, status 0 | No failure goes unheard | flow_graph.hpp:101 takes the caller's context for the graph's when a `noexcept` body runs inside `try_put`. The buffer is destroyed in that same context, so line 55 counts it as heard | fails | fails |
| 4 | overdue_callbacks_task_never_runs.sh | The team hangs, with only `block_on` | No operation hangs | openmp_team.hpp:309: thread 0 leaves an overdue callback's tasks to workers that then enter `block_on`. It never runs them itself | passes | fails |
| 5 | barrier_after_an_ended_send_hangs.sh | `starpu_mpi_barrier` hangs | Same answer as StarPU-MPI | sender.cpp:24: `ready_` comes from an old pending send, and `last_ready_at_` from a new one that has ended. The outsider is in MPI, so the barrier never gives up | passes | fails |
| 6 | spare_result_fails_the_shutdown.sh | The shutdown exits 1 | The same | receiver.cpp:106 compares arrival numbers across senders. MPI keeps no order between senders | passes | passes |
| 7 | failure_handled_behind_indexer_gives_79.sh | Status 79 after the graph has read `done.error` and sent again | schedulers.md: heard if the graph has finished with every copy before any cancel | flow_graph.hpp:55: the indexer's temporary copy ends in the callback's context (inferred) | passes | passes |
| 8 | close_fails_drain_of_delivered_send.sh | A drain gives `closed`, although its only send succeeded before `close` | A plain send gives ok | flow_graph.hpp:164: the hold lasts until a worker runs the callback; ledger.cpp:278 | passes | passes |
| 9 | detached_task_beside_block_on_hangs.sh | The team hangs | schedulers.md has dropped this limit | openmp_team.hpp:309: thread 0 awaits a detached task, and nobody runs the callback that fulfils it | fails | fails |
| 10 | callbacks_drain_behind_send_node_hangs.sh | The drain hangs | schedulers.md: `block_on` of a drain needs no thread | The hold of 8 needs a worker | fails | fails |

Each showed in at least 5 of 5 runs (four of them at once), and in 0 of 5 controls. Before and Release are one or two runs each.
