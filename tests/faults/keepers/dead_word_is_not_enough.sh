#!/usr/bin/env bash
# V11 (second row of the table in keeper.md). The host of the keeper and rank 0 falls silent, and rank 3 dies. The operator says that 3 is dead. CONTROL=1: the operator names rank 0 too.
# Known issue: survivors get no view
source "$(dirname "$0")/../keeper/lib.sh"
scenario <<'END'
import time
job = Job(4)
job.env["LANDFALL_KEEPER"] = f"{job.hosts[0].address}:7100," + job.env["LANDFALL_KEEPER"]
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
partition(ranks[1:] + job.keeper_hosts)
ranks[3].kill()
job.keeper()
sleep(8)
job.landfall(job.keeper_hosts[0], "retire", "--ranks", "0,3" if CONTROL else "3", "--dead")
rest = ranks[1:3]
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
