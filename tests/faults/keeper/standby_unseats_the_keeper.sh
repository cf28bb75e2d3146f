#!/usr/bin/env bash
# V7, V11. Two listed keepers run. The host of rank 3 is lost, and rank 1 loses its link to the first keeper for 3 s.
# The rest must go on. CONTROL=1: the second keeper does not run.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4, keepers=2)
first, second = job.keeper_hosts
job.keeper(first)
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    job.keeper(second)
partition(ranks[:3] + [second], [ranks[0], ranks[2], first])
ranks[3].kill()
sleep(3)
partition(ranks[:3] + [first, second])
rest = ranks[:3]
together(rest, "wait", 10)
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
