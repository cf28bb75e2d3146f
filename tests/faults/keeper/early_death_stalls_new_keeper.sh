#!/usr/bin/env bash
# V7, V11. The keeper is restarted after the join. Rank 3 crashes 5 s later, before the first view. The rest must go on. CONTROL=1: no restart.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4, folder=True)
keeper = job.keeper()
ranks = job.start()
if not CONTROL:
    keeper.kill()
    job.keeper()
sleep(5)
ranks[3].kill()
rest = ranks[:3]
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
