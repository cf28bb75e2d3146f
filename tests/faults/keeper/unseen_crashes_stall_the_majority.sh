#!/usr/bin/env bash
# V7, V11 (first row of the table in keeper.md). Ranks 0 to 2 share the keeper's host. The keeper is restarted, and ranks 3 and 4
# crash meanwhile. Most ranks saw it end, so those must be retired as usual. CONTROL=1: only rank 4 crashes.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(5, folder=True, keepers=0)
keeper = job.keeper(job.hosts[0])
ranks = [job.rank(rank, job.hosts[rank if rank > 2 else 0]) for rank in range(5)]
must(ranks, "view")
sleep(2)
keeper.kill()
rest = ranks[: 4 if CONTROL else 3]
for rank in ranks[len(rest) :]:
    rank.kill()
job.keeper(job.hosts[0])
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
