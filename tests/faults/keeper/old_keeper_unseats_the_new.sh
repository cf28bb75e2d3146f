#!/usr/bin/env bash
# V11. A second keeper takes over from one that is cut off. The cut heals. The second is restarted, and rank 3 dies meanwhile.
# Three ranks of four saw it end, and must go on. CONTROL=1: the first keeper is killed before the cut heals.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4, keepers=2)
old = job.keeper()
ranks = job.start()
must(ranks, "view")
partition(ranks + job.keeper_hosts[1:])
new = job.keeper(job.keeper_hosts[1])
sleep(6)
must(ranks, "commit 1")
if CONTROL:
    old.kill()
partition()
sleep(2)
new.kill()
ranks[3].kill()
sleep(1.5)
job.keeper(job.keeper_hosts[1])
rest = ranks[:3]
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
