# Completions with none of the program's code waited for a worker

**Found** by model-made tests of the message core and the clients, as four hangs and a silence.

| What showed | Cause | Fix |
|---|---|---|
| `send_copy` gave `no_room` for ever while all workers sent copies | The refund was in the completion's job | A post with no callback ends on the thread that completes it |
| `block_on` waited for a task after a send with no callback | The empty job counted as a callback that was owed | The same |
| `block_on` hung at the limit of 2^20 | The refusal wrapped the callback, and lost its sleeper | The wrapper keeps it |
| `landfall_run_in_views` hung on an ordered queue over the program's own | Its wait took a turn, which only its own thread could run | Any thread counts as a worker of a queue from C |
| No warning explained a wait while all workers were in `block_on` | Even the default print was a worker's job | A spare thread prints what no worker has by the second tick |

A worker still prints first, so that a line comes before a callback that may exit.

An empty completion has no place in the order of callbacks, so it does not cut the batch that the workers get. The mark is set at the
post. A subscription's message has no callback either, and must not get it.

`run_in_views` still waits for the earlier callbacks of a pool of one, since a program may count on that.

**Cost.** The control thread recycles such an operation, and wakes no worker for it.

**Test.** `exits/copies_keep_their_room`, `exits/block_on_behind_task`, `exits/block_on_hangs_at_the_limit`,
`exits/warning_needs_worker` and
`store/c_recovery_loop_hangs` in `tests/faults`.
