#!/usr/bin/env bash
# V7, V12. The keeper shares a host with rank 0. Ranks 1 and 2 crash before the first view, and their hosts refuse calls. CONTROL=1: they crash after it.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(3, folder=True, keepers=0)
job.keeper(job.hosts[0])
ranks = job.start()
if CONTROL:
    must(ranks, "view")
    sleep(1.5)
ranks[1].kill()
sleep(8)
ranks[2].kill()
rest = ranks[:1]
end = time.monotonic() + 22
views = together(rest, "view", 22)
while not any(view.startswith("ok") for view in views) and time.monotonic() < end - 6:
    views = together(rest, "view", 15)
if not all_ok(views):
    bug(f"the survivors get no view: {[view[:60] for view in views]}")
holds(f"the job went on: {views[0]}")
END
