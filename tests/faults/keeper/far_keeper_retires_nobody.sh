#!/usr/bin/env bash
# V7, F16. The keeper's link has a round trip of 0.7 s, of the 2 s that are allowed, and a rank is stopped. The others
# must get a view without it. CONTROL=1: the round trip is 0.1 s.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
job.keeper_hosts[0].slow_down(0.1 if CONTROL else 0.7)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view", 25)
must(ranks, "commit 1")
ranks[3].stop()
began = time.monotonic()
views = together(ranks[:3], "view", 60)
if views != ["ok 2 0,1,2 1"] * 3:
    bug(f"{time.monotonic() - began:.0f} s after rank 3 was stopped, next_view had given {[view[:40] for view in views]}")
holds(f"the others had their view after {time.monotonic() - began:.0f} s")
END
