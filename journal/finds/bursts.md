# Finds in failure detection behind a queue (619a69c1)

## 1. A stall that is over makes a later stop or cut-off show after up to 14 s (regression)

- **Promise:** 3 (F1, B3), errors within 10 s.
- **Steps:** The way back to rank 0 has a queue of 1.5 s, within the limit. It stalls once for 3.2 s (packets are held, not
  dropped) while rank 0 sends eight records of 3,000 bytes. All are confirmed. 0.2 s later rank 1 is stopped, while rank 0
  awaits a message from it. 3 to 5 s after that, rank 0 sends it one record of 100 bytes. The receive fails after 11.1 to 13.2 s.
- **Cause:** `flows_unanswered`, src/protocol/session/links_progress.cpp:29-35, takes `tcpi_rtt - tcpi_min_rtt`
  (src/net/network.cpp:91) for the present queue. The stall leaves that average at about 3.7 s, and it falls by only an eighth
  of its excess per sample, not with time. So the stopped rank's kernel's one acknowledgement is a `drain`, which
  failure_detector.cpp:90 takes as a proof with no steady flow, and the 7.7 s and the grace start again. `is_ignored_by`
  (handshakes.cpp:345) did not prevent it. By the code, it needs a call that has been acknowledged, which takes two round trips,
  and a direct path. Behind a relay, the acknowledgement is the relay's, so a rank that is cut off is hidden too.
- **Release 0.4:** no. Nor the code before the change: 9.3 s at most on both.
- **Script:** old_stall_hides_a_stop.sh (about 27 s). 24 of 24 jobs were late in 3 runs, and 0 of 16 with CONTROL=1.

| Settings | Late | Worst | Before the change |
|---|---|---|---|
| `QUEUE=1.8 STALL=3.0 SEND=4` | 8 of 8 | 14.3 s | not run |
| `QUEUE=1.8 STALL=1.5 SEND=1.5` | 6 of 8 | 12.7 s | 9.7 s |
| `STALL=2.0 SEND=2.0` | 8 of 8 | 12.3 s | not run |
| `REST=2 SEND=1.2` (2 s between the last confirmation and the stop) | 8 of 8 | 11.7 s | not run |
| `RELAY=1 QUEUE=0.5 STALL=4.3 RECORDS=4` | 10 of 16 | 11.2 s | 7.7 s |
| `RELAY=1 QUEUE=0.9 STALL=3.8 FAULT=cut` | 8 of 16 | 12.0 s | 7.8 s |
| `RELAY=1 QUEUE=0.9 STALL=3.8 CLEARS=1 SEND=3.8` (no queue at the fault) | 3 of 8 | 10.8 s | not run |

failures.md says that a stopped peer's error can be late where the delay is past the limit. Here it is within the limit from
before the fault to the error, and the faults do not overlap.

With `LANDFALL_PEER_TIMEOUT=3 QUEUE=0.75 STALL=1.6 SEND=1.2 REST=0.1`, 5 of 8 took 5.3 to 6.5 s, against a promised 5 s and
4.6 s before the change. The script's verdict is fixed at 10 s, so read its times.

## 2. A cut of 2.5 s behind a queue of 1.9 s loses a healthy peer (wider than the known row, and not new)

- **Promise:** F7, a cut of under 5 s costs only time. known-issues.md lists only a cut of "nearly 5 s" on round trips of 1 s or more.
- **Steps:** The way back to rank 0 has a queue of 1.9 s, and drops everything for 2.5 s while rank 0 sends two records.
  The send fails with "no answer for 7.7 s".
- **Cause:** not traced. Probably TCP's backed-off retransmissions and the round trips of a new handshake outlast the 7.7 s, while
  the gap ends the run of slow answers that earns the grace (failure_detector.cpp:94-100).
- **Release 0.4:** yes, in 2 of 32 jobs, as "no progress for 7.5 s". Before the change 4 of 32, and now 8 of 32. Those counts are
  too small to show a regression. CONTROL=1: 0 of 32.
- **Script:** short_cut_behind_a_queue_loses_a_peer.sh (about 25 s). It showed in all 6 runs, but at times in only one job of 16.
  `QUEUE=1.6 CUT=3.5` gave 2 of 32, and `QUEUE=1.9 CUT=2` gave 1 of 8.
