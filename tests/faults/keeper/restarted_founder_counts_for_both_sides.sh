#!/usr/bin/env bash
# A model-made test of V1, V5 and V11. Rank 2 is cut off and retired, and the others commit with a late keeper. They and the
# keeper crash, the folder is put back from an early copy, and all three are restarted on their own hosts. Nobody says that a
# rank is dead. No view may lack the commit. CONTROL=1: the folder stays.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, LANDFALL_PEER_TIMEOUT="2s", LANDFALL_JOIN_TIMEOUT="8s")
ranks = job.start()
sh("cp -a job old")
partition(ranks[:2] + job.keeper_hosts)
need(job.landfall(job.hosts[0], "retire", "--ranks", "2").returncode == 0, "rank 2 was not retired")
keeper = job.keeper()
first = must(ranks[:2], "view", 30)[0]
must(ranks[:2], "commit 1")
for process in keeper, *ranks[:2]:
    process.kill()
partition()
if not CONTROL:
    sh("rm -r job; cp -a old job")
ranks[:2] = [job.rank(rank, LANDFALL_RESTARTED=1) for rank in (0, 1)]
if not all_ok([rank.result("joined", 30) for rank in ranks]):
    holds("the restarts were refused")
job.keeper()
for view in together(ranks, "view", 30):
    if view.startswith("ok") and view.endswith("none"):
        bug(f"the commit is lost: '{first[3:]}' committed 1, and then came '{view[3:]}' (number, members, commit)")
holds("no view lacks the commit")
END
