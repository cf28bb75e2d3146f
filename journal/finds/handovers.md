# Model-made finds: handovers

In the last round, with at least six scripts at once on three cores, each script failed 4 of 4 runs,
and held in 2 of 2 with CONTROL=1. "Before" is the code from before these fixes.

## 1. A member that is killed while it leaves counts as leaving for good (K1, M14). New code
`killed_leaver_gets_no_copies.sh`, `killed_leaver_hangs_a_close.sh`

Of 3 ranks, rank 2 is killed within the 2 s for which its `close` waits. It is restarted, and all restore.
- Rank 1 closes, and rank 0 then crashes: "the checkpoint of step 1 is lost".
- Ranks 0 and 1 close: rank 0's `close` hangs (watched for 20 s), and rank 2 waits in `next_view`.

Cause: src/checkpoint/heir.cpp:12. Nothing takes a lost process out of `waiting_`, so `serve` marks its
replacement as leaving, and that is offered no image. It is also sent an answer that it never
receives, for which `stop_taking` waits.

## 2. A replacement refuses every copy (K1; checkpoints.md, "first hands its copies")
`replacement_refuses_copies.sh`, `slow_replacement_gets_no_copies.sh`

Of 2 ranks, rank 1 is killed and restarted. Both get view 2, and rank 0 closes without calling `restore`.
Rank 1 logs "no room" for parts of 8 bytes, and the checkpoint is lost.

Cause: src/checkpoint/protocol.cpp:43-45. The heir answers from `serve` on, but `room_bytes_` is 0 until
`enter`, which comes after a collective that the leaver never joins.

If the replacement takes over 10 s to call `restore`, the leaver gives up silently (handover.cpp:14).
The control closes after `restore`. The fix is incomplete: the first script also fails before it and on the release.

## 3. After an outage has healed, leavers hand nothing over (the same promise)
`leavers_after_an_outage_keep_copies.sh`

Of 4 ranks, 1 and 3 close 2 s after an outage of 9 s has ended, without calling `next_view`. Each closes in
25 ms with no warning. Nobody has crashed or been retired, and the checkpoint is lost.

Cause: src/checkpoint/handover.cpp:77 and 93 swallow `peer_lost`, and only `next_view` readmits peers.
The fix is incomplete: it also fails before it and on the release.

## 4. An exit handler can no longer wait for a save (regression, with no fault)
`exit_handler_cannot_await_save.sh`

A handler that was registered before the `Checkpoints` was made drains a pending save in memory, and
gets "this member is leaving the job". The job fails. interface.md: "Landfall acts after the program's
own exit handlers and static destructors".

Cause: src/checkpoint/checkpoints.cpp:123 registers a handler that runs first, and calls `give_up`.
It holds before (4 of 4) and on the release (1 of 1).

## 5. A dropped `Pending` whose callback is wrapped fails unheard (M13, A12; regression)
`drain_misses_wrapped_receive.sh`, `drain_misses_wrapped_send.sh`

The post wraps the callback in one that owns the buffer, and returns the operation's id. It fails with `too_large`.
- A receive: `drain` and `close` succeed, and the status is 0.
- A send: `drain` succeeds. `close` reported it in the run that was read.

Cause: src/protocol/base/ledger.cpp:90 recognises only a bare `Resumer`, and `disown` by id is gone.
Both hold before (4 of 4 each), and fail on the release.

## The old tests
- tests/checkpoint/folder_test.cpp is looser: 0.4's `killed-in-finish` had to be refused, and now starts fresh.
  From reading, an incomplete copy of a 0.4 folder (no seal, a part missing) does so too, against K4.
- scheduling_test.cpp is as strict. views_keep_memory.sh has the same limit of 1,500 bytes a view, and
  measures 3,600 on the release and 552 now.

## Leads
- With stopped peers, `close` took 7.4 to 7.6 s in three runs, against M14's 6.8 s. One run before took 6.9 s.
- Not run: `free_memory_bytes` counts a cgroup's page cache as used, so an heir there may have little room.
- Not run: an image that two leavers offer at once is charged twice.
