#!/usr/bin/env bash
# A model-made test of "no older view comes back to life", V1 and V5. Rank 1 is cut off and retired. Rank 0 commits on the
# host of the keeper, which then dies, as the operator truly says. Rank 1 must get no view. CONTROL=1: the job has a folder.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=CONTROL, LANDFALL_PEER_TIMEOUT="2s")
if not CONTROL:
    job.env["LANDFALL_KEEPER"] = f"{job.hosts[0].address}:7100," + job.env["LANDFALL_KEEPER"]
keeper = job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
partition(hosts[1:])
first = must(ranks[:1], "view", 20)[0]
must(ranks[:1], "commit 2")
keeper.kill()
ranks[0].kill()
job.keeper()
need(until(lambda: sleep(0.5) or job.landfall(hosts[2], "retire", "--ranks", "0", "--dead").stderr.find("log is empty") < 0, 10), "no log")
if not CONTROL and "is 1, not 2" not in (said := job.landfall(hosts[2], "retire", "--ranks", "0", "--dead", "--last-commit", "2").stderr):
    bug(f"the command was told of commit 2, and said '{said}'")
view = ranks[1].do("view")
if view.startswith("ok"):
    bug(f"an older view came back: '{first[3:]}' committed 2, and the retired rank then got '{view[3:]}' (number, members, commit)")
holds(f"rank 1 got {view[:30]}")
END
