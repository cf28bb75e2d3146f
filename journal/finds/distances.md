# distances
Both break "a hiccup costs only time" and F16 (round trips under 2 s and cuts under 5 s are safe).

## 1. NEW: tile_meets_two_spells_of_damage.sh
Round trip 0.5 s. Large packets are damaged for 3.9 s, pass for 2.1 s, and are damaged for 2.2 s. The peer is lost:
"a large message has made no progress for 7.5 s". Newest 8/8; s3 0/4; release 0/4; control 0/3.
Likely cause (read, not traced): src/protocol/base/stall_timer.cpp:58,76, has_failed_twice. One failed connection
that was opened after 5 s decides, although it only met a second hiccup.

## 2. Old: one_short_cut_on_a_long_path.sh
Round trip 1.8 s, one cut of 4.7 s. The peer is lost: "no answer for 7.8 s" or "no progress for 7.5 s".
Newest 8/8; s3 3/4; release 4/4; control 0/3. Also seen at 1.5 s with a cut of 3.7 s, and twice at 0.8 s (not on a rerun).
Likely cause (not traced): the redial and its handshake need more round trips than are left.

Lead: f2.log seed 161, where a rank was reported gone around a SIGSTOP. No exit status was kept; 81 reruns passed.
