# Model-made tests of exits, refused posts and resets

Finds 1 to 7 each showed in 3 of 3 runs, and held in 3 of 3 with CONTROL=1. The release ran 3 times too.
Finds 1 to 5 need the limit of 2^20 operations.

1. **gap_outlives_session.sh (new).** A receive gets no_room. Its source is killed, replaced and readmitted, and
   sends A and B. The first receive of the new session succeeds with B, and A fails with no_room.
   F6, "a fresh session starts with nothing left over". Only a later post erases a gap
   (src/node/gaps.cpp:56). Rule: a gap ends whenever a pending post in its place would.
2. **gap_outlives_cancel.sh (new).** Send x is pending, y is refused, and x is cancelled. Then A and B are sent.
   The receives get no_room and A. M7. Same cause.
3. **repeat_with_new_buffer_shifts.sh (new).** The release's promises.md:131 says to post again after no_room.
   With another buffer the repeated receive succeeds with B, and A fails. The address is part of the likeness
   (src/node/gaps.cpp:35). The new manual states that, but the release's programs now get a wrong message.
4. **repeats_swap.sh (release too).** A and B are refused, and the only worker repeats each from its callback. A is
   refused again, room comes, and B is accepted before A's second refusal is heard. The receives get B and A, status 0.
   B2, "a refused post shifts nothing". A repeat skips the check for an unheard refusal (src/node/gaps.cpp:40),
   and a repeat that is refused goes to the back. Rule: keep its number, and refuse a repeat behind an open gap.
5. **copy_passes_unheard_refusal.sh (the release swaps too).** A send_copy is accepted behind an unheard refusal, and
   the callback then repeats A. The receives get no_room, B, A. interface#refused-posts says that later posts get
   no_room. Same line (!post.account). Rule: send_copy returns no_room.
6. **drain_misses_dropped_pending.sh (release too).** A dropped async_send to a rank that has left, then a drain:
   177 to 187 of 200 drains succeed. A dropped async_receive that is too small: 200 of 200. M13, and
   interface#coroutines. The operation has completed before disown looks for it
   (src/protocol/messaging/messaging.cpp:172). A send's failure then reaches only a later drain. By the code,
   a receive's reaches none (src/node/exit_turn.cpp:80).
7. **status_lost_after_early_join.sh (release too, C).** Status 3 becomes 79 if a shared library's constructor joined.
   M15. Inferred: that on_exit handler runs after the library's destructors (src/node/exit_check.cpp:54).
   Also seen once each, with no script: an atexit handler frees the node on another thread, or was built with
   -fno-asynchronous-unwind-tables (src/node/exit_check.cpp:60).
8. **resets_after_pause_lose_peer.sh (release too, C).** Timeout 60 s, a pause of 3.5 s, then a firewall's resets: the
   running peer is lost within 8 s, "its process is gone". F16. src/protocol/health/failure_detector.cpp:107.
   2 of 2 on each build, and 16 of 16 under load. With no pause: 0 of 153. design/failures.md describes it, but the
   row of known-issues.md was deleted.
9. **slow_crash_goes_unseen.sh (release too, C, rare).** Timeout 60 s: some crashes on another host are not seen in
   10 s (three were timed: 56 s). After a stop of 0.15 s: 16 of 480, release 7 of 480. A plain kill: 7 of 384,
   release 5 of 288. Default timeout: 0 of 192. That is within F16 and F2's "usually", so it is no broken promise.
   Inferred: unread data turns the close into a reset that counts as provoked (src/net/network.cpp:107).

## Leads (read, not run)
- interface.md says that a pending save fails exit(0), but only collectives call begin_work.
- Core::refuse callbacks, gets and commits have no Untold, so their queued failures may leave status 0.
- Gaps that are never filled add up over a node's life. After 2^20, each refusal revokes its channel.
- unheard_cause_on looks at one line, though a receive from several sources ties a tag's lines together.
