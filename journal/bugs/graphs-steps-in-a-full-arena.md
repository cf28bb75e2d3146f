# `block_on` for a commit or a save hung in a full oneTBB arena

**Found** by a model-made test of the adapters. Reading then showed the same for `next_view`, `restore`, `finish`, a large
`allreduce`, `reduce` and `multicast`.

**Cause.** Their steps are jobs that did not say whom they wake, so [the watchdog](endings-06-block-on-in-an-arena.md) left them.

**Fix.** Each step that holds only the library's code names the sleeper of its call. Nothing changes threads unless the arena has stalled.

**Test.** `graphs/commit_in_a_full_arena_hangs`, `graphs/save_in_a_full_arena_hangs` and `graphs/large_sum_in_a_full_arena_hangs`.

**Wrong guesses.** We expected the same fix for a get. But its callback has two arguments, so the program always wraps that of
`block_on` in a closure of its own. That is a wait for the program's own later callback, [whose rescue gave wrong
sums](../hangs-left-in-the-adapters.md). `graphs/get_in_a_full_arena_hangs` still fails.

**A drain that returns before earlier callbacks.** That cannot change either, and is not promised: a drain waits for operations.
In `graphs/callbacks_drain_behind_send_node_hangs` the only thread waits for the drain, with a receive's callback queued before it.
To wait for that callback would hang, and to run it is the same rescue.

**Cost.** One allocation for each post of a large collective under `block_on`.
