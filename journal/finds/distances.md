# distances
1. NEW: tile_meets_two_spells_of_damage.sh: two hiccups, 2.7 s apart, lose a healthy peer (stall_timer.cpp, has_failed_twice). Counts follow.
2. Old: one_short_cut_on_a_long_path.sh: one cut of under 5 s loses a healthy peer.
