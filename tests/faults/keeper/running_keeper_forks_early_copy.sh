#!/usr/bin/env bash
# V1, V5, V11. A keeper is started on a copy of the folder from before the first view, while it is cut off from the ranks. It must let nothing be written. CONTROL=1: the copy is from after the first view.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
if not CONTROL:
    sh("cp -a job old")
must(ranks, "view")
if CONTROL:
    sh("cp -a job old")
must(ranks, "commit 1")
keeper.kill()
sh("rm -r job; cp -a old job")
partition(ranks)
job.keeper()
job.landfall(job.keeper_hosts[0], "retire", "--ranks", "2")
partition()
views = together(ranks, "view", 15)
if not all_ok(views[:2]):
    views = together(ranks, "view", 15)
if not all_ok(views[:2]):
    bug(f"the keeper forked the log: {views[0]}")
holds(f"the job went on: {views[0]}")
END
