#!/usr/bin/env bash
# A model-made test of V1, V5 and `--last-commit`. Rank 2 is cut off and retired. The others commit 1 with a late keeper, and all
# crash. A keeper starts on an early copy, and the operator truly states the deaths and the commit. Rank 2 must get no view.
# CONTROL=1: the hosts of the dead ranks stay out of reach.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, keepers=0, LANDFALL_PEER_TIMEOUT="2s")
ranks = job.start()
sh("cp -a job old")
partition(ranks[:2])
need(job.landfall(hosts[0], "retire", "--ranks", "2").returncode == 0, "rank 2 was not retired")
keeper = job.keeper(hosts[0])
must(ranks[:2], "view", 30)
must(ranks[:2], "commit 1")
for process in keeper, *ranks[:2]:
    process.kill()
if not CONTROL:
    partition()
sh("rm -r job; cp -a old job")
job.keeper(hosts[2])
done = job.landfall(hosts[2], "retire", "--ranks", "0,1", "--dead", "--last-commit", "1")
if (view := ranks[2].do("view", 30)).startswith("ok"):
    bug(f"the commit is lost: `--last-commit 1` gave {done.returncode}, and rank 2 got '{view[3:]}' (number, members, commit)")
holds(f"the command gave {done.returncode}, and rank 2 got {view[:30]}")
END
