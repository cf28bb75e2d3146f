#!/usr/bin/env bash
# V11 (first row of the table in keeper.md). The keeper stalls for 1 s during a commit, and is killed, as is rank 3. The next keeper hears 3 ranks of 4. CONTROL=1: no stall.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
sleep(1.5)
if not CONTROL:
    keeper.stop()
together(ranks, "commit 1", 1)
keeper.kill()
ranks[3].kill()
job.keeper()
rest = ranks[:3]
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
