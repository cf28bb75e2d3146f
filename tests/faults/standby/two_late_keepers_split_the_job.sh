#!/usr/bin/env bash
# A model-made test of V1 and V11. A job that has had no keeper is cut in two. Each side retires the other, in a copy of the
# folder of its own, and then starts a keeper. Only one side may get a view. CONTROL=1: they have one folder.
source "$(dirname "$0")/../keeper/lib.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=0)
ranks = job.start()
sh("cp -a job old")
partition(ranks[:2])
need(job.landfall(job.hosts[0], "retire", "--ranks", "2").returncode == 0, "rank 2 was not retired")
keeper = job.keeper(job.hosts[0])
first = must(ranks[:2], "view", 30)[0]
must(ranks[:2], "commit 1")
keeper.kill()
if not CONTROL:
    sh("rm -r job; cp -a old job")
job.landfall(job.hosts[2], "retire", "--ranks", "0,1")
job.keeper(job.hosts[2])
view = ranks[2].do("view", 40)
if view.startswith(("ok", "pending")):
    bug(f"one side got '{first[3:]}' and committed 1, and the other then got '{view}' (number, members, commit)")
holds(f"rank 2 got {view[:30]}")
END
