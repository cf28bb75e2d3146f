#!/usr/bin/env bash
# V6, F16. Rank 0's link has a round trip of 0.7 s, of the 2 s that are allowed. Rank 3 is cut off from the other
# ranks. Only rank 3 may be retired. CONTROL=1: the round trip is 0.1 s.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
job.hosts[0].slow_down(0.1 if CONTROL else 0.7)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view", 25)
partition(ranks[:3] + [keeper], [ranks[3], keeper])
together(ranks, "wait", 12)
views = together(ranks, "view", 50)
if views[:3] != ["ok 2 0,1,2 none"] * 3:
    bug(f"ranks 0 to 2 reach each other and the keeper, but next_view gave {[view[:8] if view[:2] != 'ok' else view for view in views]}")
holds(f"ranks 0 to 2 went on, and rank 3 got {views[3][:8]}")
END
