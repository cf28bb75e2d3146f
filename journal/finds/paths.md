# Finds in failure detection and routes

A model-made list. "Newest" is the build with the later fixes to detours and joining, "previous" the one before those (paths),
and fb6e1531 the one before all these fixes. Lines are the newest's. Causes come from reading and from comparing builds; no patch was tried.

## 1. REGRESSION: a search waits 3.6 s in each round, and a healthy peer is lost
`search_waits_for_a_swallowed_call.sh`. Twelve hosts. Host 1's links connect but drop all data, except the one to host 7.
The send fails after 9 s, although rank 7 could relay (F8, F13). Three hosts with three cards and one such link need 5.3 s (fb6e1531: 2.0 s;
promises.md says under 3 s). Four hosts with two cards and a round trip of 0.15 s lose the peer (fb6e1531 does not; one run each).
Cause: routes/pathfinder.cpp:154 takes a direct trial that connected and got no challenge for a place in the peer's queue, and adds
3 x redial_after to each round. Only two rounds of three trials fit before the verdict.
Runs: newest 6 of 6 fail; control 0 of 4; previous, fb6e1531 and release 0 of 2 each (3 s).

## 2. REGRESSION: the trials' padding drowns the detour, and fills memory
`padding_drowns_the_detour.sh`. Three hosts of four ranks, MTU 65,520, 50 Mbit/s. One link drops packets of over 1,000 bytes.
32 of 32 records fail, and a rank takes 152 to 193 MiB (F8, U5, U6). fb6e1531 and the release deliver all in 1.5 s, in 8 MiB.
It also fails at 100 Mbit/s with ten ranks, and at 5 Mbit/s with three. At 1 Gbit/s it takes 4.9 s and 62 MiB (fb6e1531: 2.1 s, 8 MiB).
Cause: routes/router.cpp:33 pads every trial with 1 MiB, and :248 every answer, with up to 128 sockets for trials (:25).
Runs: newest 4 of 4; control (MTU 9,000), fb6e1531 and release 0 of 2 each.

## 3. REGRESSION: an error takes up to 20 s on a slow link that drops large packets one way
`late_error_while_records_come_back.sh`. Two ranks, 100 kbit/s, and a 4 KB record comes the other way every 2 s.
Errors take 11 to 20 s in most jobs (B3, F5); older builds take 7 to 9 s. It also showed at 200 kbit/s, and not at 400.
Likely causes: routes/pathfinder.cpp:58 now pads trials in a job of two, which clogs the link (the removed comment warned of that);
and session/links_progress.cpp:138 brings back `had_fresh_start`, which clears the clock ("no progress for 10.4 s" after 15.7 s).
With three ranks, which always had padding, the release is late too (14 s; newest up to 24 s).
Runs: newest 6 of 6 (22 of 36 jobs); control 0 of 4; previous, fb6e1531 and release 0 of 2 each.

## 4. Old: a tile's error takes 19 s on a long path that drops large packets
`late_error_for_a_tile_on_a_long_path.sh`. Round trip 0.8 s; it is late at 0.4 s too (B3, F5). The simulator's known issue
LateError.NotOnALongPathThatDropsLargePackets has this for records, but known-issues.md has no row. Not traced further.
Runs: newest 4 of 4; fb6e1531 and release 1 of 1 each; control 0 of 2.

## Tests and bounds
- Large seed 7136 left the must-pass list (sim/seeds/schedules_test.cpp:44). It is now only in known_issues.
- Seeds 3815, 12143, 17678, 41034944, 41048076 and 41057344 left known_issues, and no test names them.
- LateError.NotInSchedulesOfFlows is now `Shows::rarely`.
- `fail` in unit/stall_timer_test.cpp owes its bytes for 1.9 s, not 1 s, to fit the later verdict.
- Two scripts with 24 sockets (one in sim/scripts/calls_test.cpp) now turn relaying off.
- design/connections.md: the earliest verdict went from 6.6 s to 7.5 s, and the latest from 7.5 s to 9 s. F2 says 7.8 s.
- The simulator's 8 s is unchanged, and `check_detours` only adds a check.

## Leads
- A record on a damaging path of 0.8 s, with small messages coming back, fails after 16.3 s (2 runs; fb6e1531 and release 11.7 s).
- A replacement behind a damaging link, two ranks a host: 13 s at a round trip of 20 ms (fb6e1531 3 s), and 44 s at 0.4 s (fb6e1531 22 s).
  `RollCall::relays_to` still offers a relay on the caller's own host.
- Two faults of under 5 s, 1.5 to 3 s apart, lose the peer at a round trip of 0.8 s, in all builds.
- On crowded cores (about 200 ranks on three), hosts of 8, 8 and 1 ranks found no detour round a plain cut, in newest and fb6e1531.
  Three first messages after a join behind a bad link also failed under load. All passed with less load. Not traced.
