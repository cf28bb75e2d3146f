#!/usr/bin/env bash
# I3, V11. The keeper of a job without a folder is restarted after the join. Ranks 0 to 2 ask for a view. Rank 3 crashes and is restarted. CONTROL=1: the keeper stays.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4)
keeper = job.keeper()
ranks = job.start()
if not CONTROL:
    keeper.kill()
    job.keeper()
rest = ranks[:3]
# A second request that came just after the view would be one for the next.
keys = [rank.post("view") for rank in rest]
sleep(2)
ranks[3].kill()
again = job.rank(3, LANDFALL_RESTARTED=1)
again.post("view")
end = time.monotonic() + 22
views = [rank.result(key, end - time.monotonic()) for rank, key in zip(rest, keys)]
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
