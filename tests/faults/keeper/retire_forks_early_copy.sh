#!/usr/bin/env bash
# A model-made test of V11. The keeper is down, and the folder is a copy from before the first view. Rank 2 has crashed
# and is retired, or with RESTART=1 restarted. The next keeper must go on. CONTROL=1: the copy is from after that view.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import os
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
if not CONTROL:
    sh("cp -a job old")
must(ranks, "view")
if CONTROL:
    sh("cp -a job old")
must(ranks, "commit 1")
sleep(1.5)
keeper.kill()
sh("rm -r job; cp -a old job")
ranks.pop().kill()
if os.environ.get("RESTART"):
    again = job.rank(2, LANDFALL_RESTARTED=1)
    note("join: " + again.result("joined", 3))
    ranks.append(again)
else:
    job.landfall(job.keeper_hosts[0], "retire", "--ranks", "2")
job.keeper(None, "--await-restarts", "2")
views = together(ranks, "view", 20)
if not all_ok(views[:2]):
    need("does not have the log" in views[0], f"another failure: {views}")
    bug(f"the log was forked: {views[0]}")
holds(f"the job went on: {views[0]}")
END
