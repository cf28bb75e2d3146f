#!/usr/bin/env bash
# V11. The keeper is restarted after the join, before the first next_view. The job must get its view.
# CONTROL=1: it is restarted after the first view.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4)
keeper = job.keeper()
ranks = job.start()
if CONTROL:
    must(ranks, "view")
keeper.kill()
job.keeper()
for attempt in range(3):
    views = together(ranks, "view", 20)
    if all_ok(views):
        holds(f"the job got view {views[0][3:]}")
bug(f"three calls of next_view failed, with a keeper running and every rank alive: {views[0][:130]}")
END
