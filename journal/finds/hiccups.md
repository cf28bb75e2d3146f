# Finds in hiccups on long paths

A model-made list. "Before" is the build from before these fixes. Causes come from reading and from comparing builds; no patch was tried.

## 1. REGRESSION: one hiccup of 3.5 to 4.2 s loses a healthy peer
`first_record_meets_a_hiccup.sh`. Two hosts, round trip 0.8 s, no other loss. Large packets are dropped for 4.2 s from when the first
4 KB record crosses. Both ends get `peer_lost`, "no progress for 5.8 s", 1.6 s after the path has healed (F7, F16, "a hiccup costs only time").
At 0.6 s, 3.5 s is enough (`ROUND_TRIP=.6 HICCUP=3.5`, 3 of 3). On an open connection (`WARM=1`) it shows at 0.8 to 1 s (9 of 12, by timing).
Cause: base/stall_timer.cpp:86. `spent + round_trip_ >= repair_ends` does not ask that the failed replacement was opened after a hiccup
would have ended, nor wait for the next dial (`review` asks it before `next_step_by_`). And :92 counts the healthy first dial as time spent.
A pause of 3 s, 0.7 s of health and then such a hiccup of 4.6 s does it at 0.45 s and 0.6 s (one run each; before holds).
Runs: newest 4 of 4; control, before and release 0 of 4 each.

## 2. REGRESSION: two hiccups that add up to 4.5 s lose a tile's sender
`tile_meets_two_short_hiccups.sh`. Round trip 0.5 s. A cut of 1.2 s, 1.7 s of health, and 3.3 s without large packets (F7).
known-issues.md only excuses gaps of under 0.6 s. Likely cause: bulk/stall_judge.cpp:68-71 (`follows_repair`) takes the mended control dial
for the first failed connection, so the tile's first stream is already "the replacement" for the rule of find 1.
Runs: newest 4 of 4; control, before and release 0 of 4 each.

## 3. Old, and not fixed: a first tile's error is late if a record comes the other way
`late_error_for_a_first_tile_beside_records.sh`. Large packets drop one way for good. The error takes 10.5 s at a round trip of 0.2 s,
12.5 s at 0.4 s, 15 s at 0.7 s (before: 20 s) and 18 s at 1 s (B3, F5). One record is enough. With none: 12.9 s at 1 s, and 1 of 8 late at 0.7 s.
Not traced. The error says "8.3 s" after 15.2 s, so the tile's clock starts late or afresh.
