# Finds of `backlogs`

Model-made. "Before" is the code from before 59455c28 and the fixes of the same day.

## 1. A queue of 1.4 to 1.9 s makes the error for a stopped peer late (new in 59455c28)

- **Promise:** 3, errors within 10 s. The round trip is within the limit of 2 s.
- **Steps:** two hosts, and a router with 700 kbit/s towards rank 1. Rank 0 streams records of 4,000 bytes. Stop rank 1.
  With a standing queue of 1.45 s, 8, 9 and 11 of 12 jobs fail late, at up to 10.4 s. With default sockets and a queue that
  overflows at 1.9 s, 4 of 90 do, at up to 12.0 s. A proxy behind the queue does the same if it stops forwarding or hides a kill (10.0 to 10.3 s).
- **Cause (by reading):** src/protocol/session/links_progress.cpp:27 counts the stopped kernel's acknowledgements for 2Q, and
  failure_detector.cpp's `note_progress` makes them a proof of 2Q - 1.5 s after the stop. `poll` then adds its grace of Q for the same queue, so
  the loss comes at about 7.7 + 3Q - 1.5 s. `is_ignored_by` is too late, since a call needs 2Q. The stall timer saves some runs.
  The test `Queue.DoesNotHideAStoppedReceiver` sweeps only to 1.5 s, from the start of one block.
- **Fix (untested):** date a proof that rests on TCP's acknowledgements from the peer's last bytes, or cap what it may add. Dropping the
  grace is not enough: most late errors behind a relay had none ("no answer for 7.7 s").
- **Before** (36 jobs, and 90 with OVERFLOW=1) and **0.4:** all within 7.5 s.
- **Behind a relay,** with a queue of 1.7 s before it: 9, 10 and 9 of 12 jobs are late, at up to 11.5 s (12.1 s in a sweep). Before: 8.5 s; 0.4: 8.3 s.
- **Scripts:** queue_hides_a_stopped_receiver.sh, queue_before_a_relay_hides_a_stop.sh. The controls hold.

## 2. An abort ends a keeper whose standard error cannot be written (new in f65e821c)

- **Promise:** operating.md#aborting. The keeper otherwise goes on, even with a full disk.
- **Steps:** start `landfall keeper` with `2>/dev/full`, or with both outputs in `head -n 1` to take its address. Abort the job. The keeper
  ends with 1, or 141 (3 of 3 runs of each). A restarted rank then waits out its join timeout and says "the job's keeper does not
  answer", in place of "the job has been aborted". The abort itself succeeds.
- **Cause:** tools/cli/membership.cpp:42 uses `fmt::print`, which throws on a failed write, outside the `try`. SIGPIPE ends it too.
- **Fix:** `std::fprintf`, as just above, and ignore SIGPIPE.
- **Before** and **0.4:** the keeper lives.
- **Script:** keeper_dies_of_an_abort.sh.

## 3. A stopped peer that was sending through a queue is lost late (old; 0.4 has it)

- **Promise:** 3, errors within 10 s.
- **Steps:** two ranks stream records to each other at 300 kbit/s, with a router's queue of up to 0.95 s each way. Stop rank 1.
  2, 3 and 2 of 40 jobs fail late, at up to 11.3 s (12.0 s in a sweep). Before: 6 of 40. 0.4: 1 of 40. With fast links, 0 of 40.
- **Cause (by reading):** the stopped kernel goes on sending what its socket holds, and failure_detector.cpp's `note_progress` takes that as a proof.
  `is_ignored_by` (handshakes.cpp:345) ends it only once a call's greeting is acknowledged. That takes two round trips, or more if the queue drops it.
- **Script:** stopped_sender_seems_to_run.sh.
