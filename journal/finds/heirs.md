# Model-made finds: heirs

"Before" is the code from before the rewrite. Each script holds with CONTROL=1, in 3 to 4 runs. The release
loses the checkpoint in 1 to 5 too, and passes 6 (one run each). Little memory is a /proc/meminfo of the script's own.

1. **spare_copies_crowd_out_last_ones.sh (regression, no fault; K1, "any number may leave at once").** Four of eight ranks
   close at once. The rest have room for two copies of every part, and the checkpoint is lost. An empty piece reserves
   nothing (src/checkpoint/copies.cpp:88), and both holders of a part fill different heirs in part order. By the code, low
   parts so get four copies and high ones none. Fails 4 of 4, before 0 of 3. Four layouts: 24 of 24, before 1 of 24.
2. **one_refusal_ends_a_handover.sh (regression; K1, F7).** The heir is a replacement, and a firewall resets connections
   for at most 1 s. One ECONNREFUSED rules it out for good (courier.cpp:197). An ICMP reject does the same.
   Fails 5 of 5, before 0 of 4.
3. **late_heir_gets_no_time.sh (regression; K1, F16).** The partner has crashed, and the first heir leaves in mid-transfer.
   The next is paused for 11 s of a timeout of 18 s (7 s showed it too). Its deadline counts from the start of the trip, and
   not from its greeting (bequest.cpp:144-147), so T/6 can be enough. Fails 12 of 12, before 0 of 4.
4. **slowed_link_ends_a_handover.sh (regression; K1, "a slow or busy peer is not dead").** The heir's link slows to 0.5 Mbit/s
   (2 showed it too). Questions have grown to as much as 2 MB, and only a whole one counts as progress (bequest.cpp:13, 62).
   Fails 16 of 16, before 0 of 4.
5. **refused_save_is_confirmed.sh (incomplete fix; K1, and the design's "one rule").** Five of six ranks exit and hand over
   step 1. A larger step 2 is saved from their exit handlers. The heir has no room and warns, but the save is confirmed, step 1
   is dropped, and nothing is left. handover.cpp:76 ignores the result. Rule: fail that save. Fails 5 of 5, before 4 of 4.
6. **heir_stopped_midway_makes_close_late.sh (incomplete fix; M14).** The heir is stopped after it has answered the greeting.
   close takes 9.0 s, and before 8.1 to 8.5 s (bequest.cpp:61, `must_try`, which is deliberate). Fails 5 of 5.

## Leads
- Healthy handovers are slower: 500 MB a rank took 7.5 s (before 5.6), and 10.5 s with a replacement (before 4.2). 30 MB a rank
  to a replacement at a round trip of 0.1 s had not closed after 60 s, where the save took 23 s. One run each, on shared cores.
- docs/known-issues.md:13 still lists the outage bug whose script has lost its `Known issue` line.
