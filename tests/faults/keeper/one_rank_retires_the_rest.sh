#!/usr/bin/env bash
# V6. Rank 3 is cut off from the other ranks, and asks for the first view while they still load their input. All
# reach the keeper, so the three must go on. CONTROL=1: they ask as soon as rank 3 does.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4)
keeper = job.keeper()
ranks = job.start()
partition(ranks[:3] + [keeper], [ranks[3], keeper])
lone = ranks[3].post("view")
if not CONTROL:
    sleep(20)
views = together(ranks[:3], "view", 30)
if views[0].startswith("ok 1 0,1,2,3 "):  # It began before anybody had noticed the cut.
    together(ranks, "wait", 12)
    lone = ranks[3].post("view")
    views = together(ranks[:3], "view", 30)
alone = ranks[3].result(lone, 10)
if not all(view.startswith("ok") and view.split()[2] == "0,1,2" for view in views) or alone.startswith("ok"):
    bug(f"the cut-off rank got '{alone[:40]}', and the three healthy ones {[view[:24] for view in views]}")
holds(f"the three went on, and the cut-off rank got '{alone[:40]}'")
END
