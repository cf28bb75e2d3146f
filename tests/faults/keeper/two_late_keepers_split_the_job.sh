#!/usr/bin/env bash
# A model-made test of V1 and V11. A job that has had no keeper is cut in two. Each side retires the other, in a copy of the
# folder of its own, and then starts a keeper. Only one side may get a view. RESTART=1: the larger side dies, and is
# restarted on the copy. CONTROL=1: they have one folder.
source "$(dirname "$0")/../harness/keepers.sh"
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
side = ranks[2:]
if os.environ.get("RESTART"):
    for rank in ranks[:2]:
        rank.kill()
    partition()
    side += [job.rank(rank, LANDFALL_RESTARTED=1) for rank in (0, 1)]
    need(CONTROL or all_ok(rank.result("joined", 30) for rank in side), "the restarts did not join")
else:
    job.landfall(job.hosts[2], "retire", "--ranks", "0,1")
job.keeper(job.hosts[2])
view = together(side, "view", 40)[0]
if view.startswith(("ok", "pending")):
    bug(f"one side got '{first[3:]}' and committed 1, and the other then got '{view}' (number, members, commit)")
holds(f"rank 2 got {view[:30]}")
END
